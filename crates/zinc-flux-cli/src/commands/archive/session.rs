//! One term of an archiver, in one world.
//!
//! Invariant: nothing from another world is committed. A client follows a salvaged world to its
//! successor, so each response is checked before it is used.

use std::cell::{Ref, RefCell};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use zinc_flux_api::{ArchiveReport, ArchivedWorld};
use zinc_flux_archive::{Superseded, Writer};
use zinc_flux_client::{Client, ClientError};

/// The nodes belong to a successor of the session's world.
#[derive(Debug, thiserror::Error)]
#[error("a salvage has replaced the world")]
pub struct WorldReplaced;

pub struct Session {
    pub client: Client,
    pub writer: Arc<Writer>,
    world: RefCell<ArchivedWorld>,
}

impl Session {
    pub fn new(client: Client, writer: Writer, world: ArchivedWorld) -> Self {
        Self {
            client,
            writer: writer.into(),
            world: world.into(),
        }
    }

    /// Returns the world as of the last refresh. Do not hold it across an `await`.
    pub fn get_world(&self) -> Ref<'_, ArchivedWorld> {
        self.world.borrow()
    }

    /// Fails if a response so far may have come from another world.
    pub fn check_world(&self) -> Result<(), WorldReplaced> {
        let pinned_id = self.client.get_pinned_world_id();
        (pinned_id.is_none_or(|id| id == self.get_world().id))
            .then_some(())
            .ok_or(WorldReplaced)
    }

    pub async fn refresh_world(&self) -> Result<ArchivedWorld> {
        let world = self.client.get_archived_world().await;
        self.check_world()?;
        let world = world?;
        self.world.replace(world.clone());
        Ok(world)
    }

    /// Tells the world its recovery point and its number of gaps, for its status and metrics.
    pub async fn report_status(&self, interval: Duration) -> Result<()> {
        let request = {
            let manifest = self.writer.get_manifest();
            let world = manifest.get_current_world();
            let cut = manifest.cuts.last().filter(|cut| cut.world == world);
            ArchiveReport {
                world_id: Some(self.get_world().id.clone()),
                recovery_point_unix_ms: cut.map(|cut| cut.start_unix_time_ms),
                interval_s: interval.as_secs_f64().ceil() as u64,
                gap_count: manifest
                    .gaps
                    .iter()
                    .filter(|gap| gap.world == world)
                    .count() as u64,
            }
        };
        Ok(self.client.report_archive(&request).await?)
    }
}

/// Returns whether a node has refused the archiver's token.
pub fn is_unauthorized(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref().and_then(ClientError::get_status),
        Some(401 | 403)
    )
}

/// Logs a failure to perform `action` and returns `None`, unless it ends the session.
pub fn tolerate_failure<T>(action: &str, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if !(error.is::<Superseded>() || error.is::<WorldReplaced>()) => {
            tracing::warn!("cannot {action}: {error:#}");
            Ok(None)
        }
        result => result.map(Some),
    }
}
