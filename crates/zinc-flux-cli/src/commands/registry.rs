//! `quantity` and `token` commands: the two registries that the directory stores.

use anyhow::{Result, ensure};
use zinc_flux_api::{Quantity, QuantityProgress};
use zinc_flux_client::ClientError;

use crate::arguments::{Connected, QuantityCommand, TokenCommand};
use crate::connection::ProgressTimer;
use crate::output::{format_list, print_line, print_table, start_progress_bar};

/// How long a change to the directory may take to reach every reachable node and region.
const PROPAGATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);

pub async fn run_quantity_command(
    Connected {
        command,
        connection,
    }: Connected<QuantityCommand>,
) -> Result<()> {
    let client = connection.create_client()?;
    match command {
        QuantityCommand::List => {
            let rows = client
                .get_world()
                .await?
                .quantities
                .into_iter()
                .enumerate()
                .map(|(id, quantity)| {
                    let Quantity {
                        name,
                        unit,
                        scale,
                        checkpoint_group,
                        checkpoint_mode,
                        escrow_bound,
                    } = quantity;
                    [
                        id.to_string(),
                        name,
                        unit,
                        scale.to_string(),
                        checkpoint_group.to_string(),
                        escrow_bound.to_string(),
                        checkpoint_mode.to_string(),
                    ]
                });
            print_table(
                &[
                    "ID",
                    "NAME",
                    "UNIT",
                    "SCALE",
                    "CHECKPOINT GROUP",
                    "ESCROW BOUND",
                    "CHECKPOINT MODE",
                ],
                rows,
            )
        }
        QuantityCommand::Add {
            name,
            unit,
            scale,
            checkpoint_group,
            checkpoint_mode,
            escrow_bound,
        } => {
            let quantity = Quantity {
                name,
                unit,
                scale: scale.into(),
                checkpoint_group,
                checkpoint_mode,
                escrow_bound: escrow_bound.into(),
            };
            let progress = wait_for_regions(async || client.add_quantity(&quantity).await).await?;
            print_line(format!(
                "Quantity {} has ID {}.",
                quantity.name, progress.id
            ))?;
            print_pending_regions(&progress, "add")
        }
        QuantityCommand::SetCheckpointMode { name, mode } => {
            let progress =
                wait_for_regions(async || client.set_checkpoint_mode(&name, mode).await).await?;
            print_line(format!("Quantity {name} has checkpoint mode {mode}."))?;
            print_pending_regions(&progress, "adopt")
        }
    }
}

/// Repeats an idempotent change of a quantity until the reachable regions have it.
async fn wait_for_regions(
    change_quantity: impl AsyncFn() -> Result<QuantityProgress, ClientError>,
) -> Result<QuantityProgress> {
    let _spinner = start_progress_bar("Updating regions", None);
    let mut timer = ProgressTimer::new(PROPAGATION_TIMEOUT);
    let mut progress = change_quantity().await?;
    // Unreachable regions follow later, so the timeout is not an error.
    while progress.pending_region_count > 0
        && timer
            .wait_for_next_poll(progress.pending_region_count as usize, "regions")
            .await
            .is_ok()
    {
        progress = change_quantity().await?;
    }
    Ok(progress)
}

fn print_pending_regions(progress: &QuantityProgress, verb: &str) -> Result<()> {
    match progress.pending_region_count {
        0 => Ok(()),
        count => print_line(format!(
            "{count} regions will {verb} it when they are reachable."
        )),
    }
}

pub async fn run_token_command(
    Connected {
        command,
        connection,
    }: Connected<TokenCommand>,
) -> Result<()> {
    let client = connection.create_client()?;
    match command {
        TokenCommand::Create { name, scopes } => {
            print_line(client.create_token(&name, &scopes).await?)
        }
        TokenCommand::List => {
            let tokens = client.list_tokens().await?.into_iter();
            print_table(
                &["NAME", "SCOPES"],
                tokens.map(|token| {
                    [
                        token.name,
                        format_list(token.scopes.iter().map(|scope| scope.as_str())),
                    ]
                }),
            )
        }
        TokenCommand::Revoke { name } => {
            let was_listed = client
                .list_current_tokens()
                .await?
                .iter()
                .any(|token| token.name == name);
            // The request is sent in any case, because its error explains a reserved name.
            client.revoke_token(&name).await?;
            ensure!(
                was_listed,
                "no token is named {name:?}; `zinc-flux token list` shows the names"
            );
            print_line(format!("Token {name:?} is revoked."))
        }
    }
}
