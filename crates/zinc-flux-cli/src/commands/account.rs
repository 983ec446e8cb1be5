//! `account list`, `account merge` and `account rebuild-registry`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use zinc_flux::{AccountId, RegionState};
use zinc_flux_api::{Account, AccountKey, AccountQuery, Operation};
use zinc_flux_blob::Snapshot;
use zinc_flux_client::Client;

use super::audit::{download_cut, require_all_regions, retry_evicted_cut, take_cut};
use crate::arguments::{AccountCommand, Connected};
use crate::connection::{CONCURRENT_REQUEST_COUNT, choose_transfer_count};
use crate::failure::Failure;
use crate::output::{format_list, print_line, print_table, try_print_line};
use crate::transfers::TransferGroup;

const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub async fn run_account_command(arguments: Connected<AccountCommand>) -> Result<()> {
    let client = arguments.connection.create_client()?;
    match arguments.command {
        AccountCommand::List {
            region,
            after,
            limit,
            json,
        } => {
            let after = after.map(AccountKey::from);
            list_accounts(&client, region, AccountQuery { after, limit }, json).await
        }
        AccountCommand::Merge {
            account,
            into,
            dry_run,
        } => {
            merge_account(
                &client,
                account,
                into,
                dry_run,
                arguments.connection.timeout,
            )
            .await
        }
        AccountCommand::RebuildRegistry => {
            client.scan_registry(true).await?;
            print_line(
                "The registry is reading the regions. `zinc-flux status` lists any that it waits for.",
            )
        }
    }
}

/// Prints each page as it arrives, so the columns have fixed widths.
async fn list_accounts(
    client: &Client,
    region: u32,
    mut query: AccountQuery,
    is_json: bool,
) -> Result<()> {
    let format_row = |cells: [&str; 3]| format!("{:<20}  {:<11}  {}", cells[0], cells[1], cells[2]);
    let mut lines =
        Vec::from_iter((!is_json).then(|| format_row(["ACCOUNT", "STATE BYTES", "BALANCES"])));
    loop {
        let page = client.list_accounts(region, &query).await?;
        for summary in &page.accounts {
            let balances =
                (summary.balances.iter()).map(|(quantity, amount)| format!("{quantity} {amount}"));
            lines.push(match is_json {
                true => serde_json::to_string(summary)?,
                false => format_row([
                    &summary.account.to_string(),
                    &summary.state_bytes.to_string(),
                    &format_list(balances),
                ]),
            });
        }
        let is_output_open = lines.is_empty() || try_print_line(lines.join("\n"))?;
        lines.clear();
        query.after = page.next_after;
        query.limit = (query.limit).map(|limit| limit.saturating_sub(page.accounts.len() as u32));
        if !is_output_open || query.after.is_none() || query.limit == Some(0) {
            return Ok(());
        }
    }
}

async fn merge_account(
    client: &Client,
    account: u64,
    into: Option<u32>,
    is_dry_run: bool,
    timeout: Duration,
) -> Result<()> {
    let regions = client.get_status().await?.regions;
    let holders = find_holders(client, account, timeout).await?;
    let copies = read_copies(client, &holders, account).await?;
    let Some((&first_region, _)) = copies.first_key_value() else {
        bail!("no region holds account {account}");
    };
    check_balance_sums(&copies)?;
    let target = into.unwrap_or(first_region);
    ensure!(
        copies.contains_key(&target),
        "--into is region {target}, but account {account} is in regions {}",
        format_list(copies.keys())
    );
    let closed_neighbors = (regions.into_iter())
        .map(|region| (region.id, region.closed_neighbors))
        .collect();
    let carries = plan_carries(&closed_neighbors, target, holders)?;
    print_copies(&copies, target)?;
    if is_dry_run {
        return print_line("Dry run: nothing was changed.");
    }
    for (from, to) in carries {
        carry_account(client, account, from, to).await?;
    }
    client.scan_registry(false).await?;
    let holders = find_holders(client, account, timeout).await?;
    if holders != [target].into() {
        return Err(Failure::Incomplete(format!(
            "a copy of account {account} has moved or closed during the merge, and the regions that hold it are [{}]; stop its commands, and repeat this command",
            format_list(&holders)
        )).into());
    }
    print_line(format!("Account {account} is now only in region {target}."))
}

/// Returns the regions that hold `account` at one cut, and fails if a copy is in transit there. Reads of
/// the regions would miss a copy that moves between them, or that another copy hides from a lookup.
async fn find_holders(client: &Client, account: u64, timeout: Duration) -> Result<BTreeSet<u32>> {
    retry_evicted_cut(timeout, async || {
        try_find_holders(client, AccountId(account)).await
    })
    .await
}

async fn try_find_holders(client: &Client, account: AccountId) -> Result<BTreeSet<u32>> {
    let audit = take_cut(client, true).await?;
    require_all_regions(&audit)?;
    let transfer_count = choose_transfer_count(&client.get_world_definition().await?);
    let decode_state = |snapshot: Snapshot| Ok(RegionState::decode_cut_with_blobs(&snapshot)?);
    let directory = std::env::temp_dir();
    let (mut holders, mut senders) = (BTreeSet::new(), Vec::new());
    download_cut(
        client,
        &audit,
        (transfer_count, &directory),
        decode_state,
        |state| {
            if state.get_accounts().contains_key(&account) {
                holders.insert(state.get_id().0);
            }
            if state.list_carry_receivers(account, None).next().is_some() {
                senders.push(state);
            }
            Ok(())
        },
    )
    .await?;
    for sender in &senders {
        for to_region in sender.list_carry_receivers(account, None) {
            let mut receiver = None;
            if audit.list_regions().any(|region| region == to_region.0) {
                let transfers = TransferGroup::new();
                let snapshot =
                    (transfers.download_snapshot(client, to_region.0, audit.epoch, &directory))
                        .await?;
                receiver = Some(decode_state(snapshot)?);
            }
            if (sender.list_carry_receivers(account, receiver.as_ref()))
                .any(|region| region == to_region)
            {
                return Err(Failure::Incomplete(format!(
                    "a copy of account {account} is in transit from region {} to region {to_region}; see `zinc-flux status`, and repeat this command after its arrival",
                    sender.get_id()
                )).into());
            }
        }
    }
    Ok(holders)
}

async fn read_copies(
    client: &Client,
    holders: &BTreeSet<u32>,
    account: u64,
) -> Result<BTreeMap<u32, Account>> {
    let read_copy = async |&region| {
        match client.get_account(region, account).await {
        Err(error) if error.get_status() == Some(404) => Err(Failure::Incomplete(format!(
            "account {account} has just left region {region}; stop its commands, and repeat this command"
        )).into()),
        result => anyhow::Ok((region, result?)),
    }
    };
    (stream::iter(holders).map(read_copy))
        .buffered(CONCURRENT_REQUEST_COUNT)
        .try_collect()
        .await
}

fn print_copies(copies: &BTreeMap<u32, Account>, target: u32) -> Result<()> {
    let rows = copies.iter().map(|(region, copy)| {
        let balances =
            (copy.balances.iter()).map(|(quantity, amount)| format!("{quantity} {amount}"));
        let keys = copy.state.keys().map(|key| format!("{key:?}"));
        [region.to_string(), format_list(balances), format_list(keys)]
    });
    print_table(&["REGION", "BALANCES", "STATE"], rows)?;
    let mut seen_keys = BTreeSet::new();
    let keys = copies.values().flat_map(|copy| copy.state.keys());
    let repeated_keys: BTreeSet<_> = keys.filter(|&key| !seen_keys.insert(key)).collect();
    repeated_keys.into_iter().try_for_each(|key| {
        print_line(format!(
            "Several copies have the entry {key:?}. The first one in region {target} keeps that key, and the others get the suffixes ~1, ~2 and so on."
        ))
    })
}

/// A copy whose balance overflows at its arrival would block the parcels behind it.
fn check_balance_sums(copies: &BTreeMap<u32, Account>) -> Result<()> {
    let mut sums = BTreeMap::<&str, u64>::new();
    for (quantity, amount) in copies.values().flat_map(|copy| &copy.balances) {
        let sum = sums.entry(quantity).or_default();
        *sum = sum.checked_add(amount.0).with_context(|| {
            format!("the copies hold more than {} {quantity} in all; move the excess to another account first", u64::MAX)
        })?;
    }
    Ok(())
}

/// Returns the carries that take the copies in `holders` to `target`, each as a sender and a receiver.
/// `closed_neighbors` has every region. A copy behind a closed border passes through a third region,
/// after that region's own copy has left.
fn plan_carries(
    closed_neighbors: &BTreeMap<u32, Vec<u32>>,
    target: u32,
    holders: BTreeSet<u32>,
) -> Result<Vec<(u32, u32)>> {
    let can_carry = |from: u32, to: u32| from != to && !closed_neighbors[&from].contains(&to);
    let (mut carries, mut indirect_carries) = (Vec::new(), Vec::new());
    for holder in holders.into_iter().filter(|&holder| holder != target) {
        if can_carry(holder, target) {
            carries.push((holder, target));
            continue;
        }
        let intermediate = (closed_neighbors.keys().copied())
            .find(|&region| can_carry(holder, region) && can_carry(region, target))
            .with_context(|| {
                format!("closed borders separate region {holder} from region {target}; run `zinc-flux border open {holder} {target}` first")
            })?;
        indirect_carries.extend([(holder, intermediate), (intermediate, target)]);
    }
    carries.extend(indirect_carries);
    Ok(carries)
}

/// Carries the copy in `from` and waits for its arrival. The receiver may hold another copy, so only
/// a lookup that starts at the sender shows the arrival.
async fn carry_account(client: &Client, account_id: u64, from: u32, to_region: u32) -> Result<()> {
    let account = account_id.into();
    let operations = vec![
        Operation::RequireAccount { account },
        Operation::Carry { account, to_region },
    ];
    (client.execute_operations(from, operations).await).with_context(|| {
        format!("region {from} did not carry account {account_id} to region {to_region}")
    })?;
    let deadline = Instant::now() + ARRIVAL_TIMEOUT;
    while (client.locate_account(account_id, Some(from)).await?)
        .in_transit_to
        .is_some()
    {
        if Instant::now() >= deadline {
            return Err(Failure::Incomplete(format!(
                "account {account_id} has not arrived in region {to_region} after {ARRIVAL_TIMEOUT:?}; see `zinc-flux status`, and repeat this command after its arrival"
            )).into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn carries_need_no_borders_or_consecutive_ids_and_avoid_closed_borders() {
        let mut closed_neighbors = BTreeMap::from([(4, vec![5]), (5, vec![4]), (700, vec![])]);
        assert_eq!(
            plan_carries(&closed_neighbors, 4, [4, 5, 700].into()).unwrap(),
            [(700, 4), (5, 700), (700, 4)]
        );
        closed_neighbors.remove(&700);
        let error = plan_carries(&closed_neighbors, 4, [4, 5].into()).unwrap_err();
        assert!(error.to_string().contains("border open 5 4"), "{error}");
    }

    #[test]
    fn balances_that_overflow_are_refused() {
        for (amount, is_accepted) in [(1, true), (2, false)] {
            let copies = [(0, u64::MAX - 1), (1, amount)].map(|(region, amount)| {
                let balances = serde_json::json!({ "gold": amount.to_string() });
                let copy =
                    serde_json::json!({ "region": region, "balances": balances, "state": {} });
                (region, serde_json::from_value(copy).unwrap())
            });
            assert_eq!(check_balance_sums(&copies.into()).is_ok(), is_accepted);
        }
    }
}
