//! Reaching a cluster, and waiting for it.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use zinc_flux_api::ClusterFile;
pub use zinc_flux_client::choose_transfer_count;
use zinc_flux_client::{Client, ClientConfig};

use crate::arguments::Connection;
use crate::failure::Failure;

/// The number of per-region requests that a command keeps in flight.
pub const CONCURRENT_REQUEST_COUNT: usize = 16;
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Connection {
    pub fn load_cluster_file(&self) -> Result<ClusterFile> {
        ClusterFile::load(&self.cluster).map_err(|error| match error.cause.kind() {
            std::io::ErrorKind::NotFound => {
                anyhow!("{error}; run `zinc-flux up` first, or pass --cluster FILE")
            }
            _ => error.into(),
        })
    }

    pub fn create_client(&self) -> Result<Client> {
        create_client(&self.load_cluster_file()?, self.timeout)
    }
}

pub fn create_client(cluster_file: &ClusterFile, retry_timeout: Duration) -> Result<Client> {
    Ok(Client::new(ClientConfig {
        retry_timeout,
        ..cluster_file.into()
    })?)
}

/// Paces a polling loop, and ends it when the remaining work stops shrinking.
pub struct ProgressTimer {
    timeout: Duration,
    progress_time: Instant,
    min_remaining_count: usize,
}

impl ProgressTimer {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            progress_time: Instant::now(),
            min_remaining_count: usize::MAX,
        }
    }

    /// Extends the timeout by `duration`, in which a transfer has progressed.
    pub fn exclude_duration(&mut self, duration: Duration) {
        self.progress_time += duration;
    }

    pub async fn wait_for_next_poll(
        &mut self,
        remaining_count: usize,
        remaining_work: &str,
    ) -> Result<()> {
        if remaining_count < self.min_remaining_count {
            (self.min_remaining_count, self.progress_time) = (remaining_count, Instant::now());
        }
        let timeout = self.timeout;
        ensure!(
            self.progress_time.elapsed() < timeout,
            Failure::Incomplete(format!(
                "no progress within timeout {timeout:?} ({remaining_work}: {remaining_count}); run the command again to continue"
            ))
        );
        tokio::time::sleep(POLL_INTERVAL).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_region_limits_concurrent_transfers() {
        let world = zinc_flux_planet::World::parse(zinc_flux_planet::BUILT_IN_WORLDS[0].1).unwrap();
        let mut definition = world.get_definition().clone();
        assert_eq!(choose_transfer_count(&definition), CONCURRENT_REQUEST_COUNT);
        definition.regions[7].cell_count = 1 << 22;
        assert_eq!(choose_transfer_count(&definition), 4);
    }
}
