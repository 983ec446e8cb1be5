//! `archive run`: claims the archive, runs its tasks, and stands by while another archiver has it.
//!
//! Invariant: timeouts decide only who archives. The manifest's conditional writes keep the archive correct.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use zinc_flux_api::ArchivedWorld;
use zinc_flux_archive::history::{
    LARGE_TIERS, SMALL_TIERS, compact_runs, delete_unused_runs, publish_discarded_sequences,
};
use zinc_flux_archive::{
    LineageError, Location, Manifest, Superseded, Writer, get_unix_time_ms, retry_until_done,
};
use zinc_flux_client::{Client, ClientError};
use zinc_flux_cluster::hash_secret;

use super::cuts::archive_cuts;
use super::follower::Follower;
use super::session::{Session, WorldReplaced, is_unauthorized, tolerate_failure};
use crate::arguments::ArchiveRunArguments;
use crate::commands::run_node::install_logger;
use crate::connection::create_client;

/// How soon the archive learns that a token is revoked.
const WORLD_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(8);
/// Each loss of the archive makes an archiver wait longer, so that two on a slow store make progress.
const MAX_TAKEOVER_FACTOR: u32 = 8;
/// How many takeover timeouts a successor waits for the archiver of its parent to fall silent.
const SUCCESSION_TIMEOUT_FACTOR: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(2);
const COMPACTION_RETRY_DELAY: Duration = Duration::from_secs(30);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The archiver of another world still commits.
#[derive(Debug, thiserror::Error)]
#[error(
    "world {0} still runs and is archived at this location; stop that world or its archiver first, or choose another location"
)]
struct ParentRunning(String);

pub async fn run_archiver(arguments: &ArchiveRunArguments) -> Result<()> {
    let _log_guard = install_logger(arguments.log_format);
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let mut wait_for_signal = async || {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };
    let cluster_file = arguments.connection.load_cluster_file()?;
    let client = create_client(&cluster_file, arguments.connection.timeout)?;
    let token_hash = hash_secret(&cluster_file.token);
    let mut last_end = None;
    let mut takeover_factor = 0;
    loop {
        if matches!(last_end, Some(SessionEnd::Superseded)) {
            takeover_factor = (takeover_factor + 1).min(MAX_TAKEOVER_FACTOR);
        }
        let session = tokio::select! {
            session = open_session(arguments, &client, last_end, takeover_factor) => session?,
            () = wait_for_signal() => return Ok(()),
        };
        let follower = Follower::new(&session);
        let shut_down = async {
            wait_for_signal().await;
            // The world retains whatever this does not commit.
            _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, follower.flush()).await;
        };
        let error = tokio::select! {
            result = run_tasks(arguments, &session, &follower, token_hash) => result.expect_err("the tasks loop"),
            () = shut_down => return Ok(()),
        };
        last_end = Some(if error.is::<Superseded>() {
            SessionEnd::Superseded
        } else if error.is::<WorldReplaced>() {
            SessionEnd::WorldReplaced
        } else {
            return Err(error);
        });
        tracing::info!("{error}");
    }
}

#[derive(Clone, Copy)]
enum SessionEnd {
    Superseded,
    WorldReplaced,
}

/// At the start of the process every error is fatal, so that a wrong setting shows at once.
async fn open_session(
    arguments: &ArchiveRunArguments,
    client: &Client,
    last_end: Option<SessionEnd>,
    takeover_factor: u32,
) -> Result<Session> {
    let mut is_standby = matches!(last_end, Some(SessionEnd::Superseded));
    loop {
        if is_standby {
            tracing::info!("standing by until the other archiver stops");
            wait_for_silence(&arguments.location, takeover_factor.max(1)).await;
        }
        let has_own_parent = matches!(last_end, Some(SessionEnd::WorldReplaced));
        match claim_archive(arguments, client, has_own_parent).await {
            Err(error) if error.is::<Superseded>() => is_standby = true,
            Err(error)
                if (last_end.is_some() || is_standby)
                    && !(error.is::<LineageError>()
                        || error.is::<ParentRunning>()
                        || is_unauthorized(&error)) =>
            {
                tracing::warn!("cannot claim the archive: {error:#}");
                sleep(RETRY_DELAY).await;
            }
            session => return session,
        }
    }
}

fn get_takeover_timeout(manifest: &Manifest) -> Duration {
    2 * (Duration::from_millis(manifest.writer.heartbeat_interval_ms).min(MAX_HEARTBEAT_INTERVAL)
        + WORLD_POLL_INTERVAL)
}

/// Returns once the manifest has not changed for `factor` times its writer's takeover timeout.
async fn wait_for_silence(location: &Location, factor: u32) {
    let (mut number, mut change_time) = (0, Instant::now());
    loop {
        let Some(manifest) =
            retry_until_done("read the manifest", || Manifest::load(location)).await
        else {
            return;
        };
        let timeout = get_takeover_timeout(&manifest);
        if manifest.number != number {
            (number, change_time) = (manifest.number, Instant::now());
        } else if change_time.elapsed() >= timeout * factor {
            return;
        }
        sleep(timeout / 8).await;
    }
}

/// `has_own_parent` means that this process has archived the world before the present one.
async fn claim_archive(
    arguments: &ArchiveRunArguments,
    client: &Client,
    has_own_parent: bool,
) -> Result<Session> {
    let location = &arguments.location;
    let context = || format!("cannot archive to {location}");
    let (mut manifest, mut world, parent_id) = load_manifest(location, client)
        .await
        .with_context(context)?;
    let timeout = get_takeover_timeout(&manifest);
    let silence = Duration::from_millis(get_unix_time_ms().abs_diff(manifest.writer.unix_time_ms));
    // A world that was restored for a drill must not take the archive from the original.
    if let Some(parent_id) = parent_id.filter(|_| !has_own_parent && silence < timeout) {
        tracing::info!("waiting until the archiver of world {parent_id} has stopped");
        // Another archiver of this world may end the succession meanwhile.
        let wait_for_succession = async {
            while !matches!(load_manifest(location, client).await, Ok((.., None))) {
                sleep(WORLD_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = wait_for_silence(location, 1) => {}
            () = wait_for_succession => {}
            () = sleep(timeout * SUCCESSION_TIMEOUT_FACTOR) => bail!(ParentRunning(parent_id)),
        }
        (manifest, world, _) = load_manifest(location, client)
            .await
            .with_context(context)?;
    }
    manifest.set_tokens(world.tokens.clone());
    let heartbeat_interval = arguments.interval.min(MAX_HEARTBEAT_INTERVAL);
    let writer = Writer::claim(location.clone(), manifest, heartbeat_interval).await;
    let writer = writer.with_context(context)?;
    tracing::info!(world_id = world.id, %location, "archiving");
    Ok(Session::new(client.clone(), writer, world))
}

/// Returns the manifest with the running world as its current one, that world, and the ID of the world
/// that it replaces.
async fn load_manifest(
    location: &Location,
    client: &Client,
) -> Result<(Manifest, ArchivedWorld, Option<String>)> {
    let mut manifest = Manifest::load_for_claim(location).await?;
    // An earlier read could precede another archiver's start, whose entries would then seem to be stopped.
    let world = client.get_archived_world().await?;
    let previous_id = manifest.worlds.last().map(|previous| previous.id.clone());
    manifest.admit_world(location, &world).await?;
    let parent_id = previous_id.filter(|id| *id != world.id);
    Ok((manifest, world, parent_id))
}

/// Returns the error that ends the session.
async fn run_tasks(
    arguments: &ArchiveRunArguments,
    session: &Session,
    follower: &Follower<'_>,
    token_hash: [u8; 32],
) -> Result<()> {
    // The first report makes the world record its history.
    while tolerate_failure(
        "start the recording",
        session.report_status(arguments.interval).await,
    )?
    .is_none()
    {
        session.check_world()?;
        sleep(RETRY_DELAY).await;
    }
    tokio::try_join!(
        watch_world(session, token_hash),
        follower.read_nodes(arguments.interval),
        follower.commit_batches(arguments.interval),
        archive_cuts(arguments, session, follower),
        maintain_history(&session.writer),
    )
    .map(drop)
}

/// Commits changes of the tokens, and a heartbeat for as long as the world answers. `token_hash` is
/// that of the archiver's own token, whose revocation shows only as status 401.
async fn watch_world(session: &Session, token_hash: [u8; 32]) -> Result<()> {
    let (mut number, mut commit_time) = (0, Instant::now());
    loop {
        sleep(WORLD_POLL_INTERVAL).await;
        let world = match session.refresh_world().await {
            Err(error) if is_unauthorized(&error) => {
                if error.downcast_ref().and_then(ClientError::get_status) == Some(401) {
                    let remove_token = |manifest: &mut Manifest| {
                        (manifest.tokens).retain(|token| token.secret_hash != token_hash)
                    };
                    session.writer.commit(remove_token).await?;
                }
                return Err(error);
            }
            world => tolerate_failure("reach the world", world)?,
        };
        let Some(world) = world else {
            continue;
        };
        let is_due = {
            let manifest = session.writer.get_manifest();
            if manifest.number != number {
                (number, commit_time) = (manifest.number, Instant::now());
            }
            let heartbeat_interval = Duration::from_millis(manifest.writer.heartbeat_interval_ms);
            manifest.tokens != world.tokens
                || commit_time.elapsed() + WORLD_POLL_INTERVAL >= heartbeat_interval
        };
        if is_due {
            (session
                .writer
                .commit(|manifest| manifest.set_tokens(world.tokens)))
            .await?;
        }
    }
}

async fn maintain_history(writer: &Writer) -> Result<()> {
    retry_until_done("list the discarded entries", || {
        publish_discarded_sequences(writer)
    })
    .await;
    tolerate_failure("delete unused runs", delete_unused_runs(writer).await)?;
    tokio::try_join!(
        compact_tiers(writer, SMALL_TIERS),
        compact_tiers(writer, LARGE_TIERS)
    )
    .map(drop)
}

async fn compact_tiers(writer: &Writer, tiers: Range<u32>) -> Result<()> {
    let mut commits = writer.watch_manifest();
    loop {
        commits.mark_unchanged();
        match tolerate_failure(
            "compact the history",
            compact_runs(writer, tiers.clone()).await,
        )? {
            Some(true) => {}
            Some(false) => commits.changed().await?,
            None => sleep(COMPACTION_RETRY_DELAY).await,
        }
    }
}
