//! One node with a simulated disk and a host whose physics spreads ore.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_cluster::{CoreConfig, HostEvent, HostEventKind, NodeCore, Now, RegionTick};
use zinc_flux_ledger::{Flux, RegionId};
use zinc_flux_storage::{DiskImage, SimulatedFileSystem, StorageConfig, WalWriter, WriteBatch};

use crate::world::ORE;

pub struct TestNode {
    pub core: NodeCore,
    pub disk: Arc<SimulatedFileSystem>,
    /// Every event since the start.
    pub events: Vec<HostEvent>,
    /// The period and the next tick time of each acquired region.
    pub schedule: BTreeMap<RegionId, (Duration, Duration)>,
    pub is_disk_stalled: bool,
    writer: WalWriter,
    batch: Option<WriteBatch>,
}

impl TestNode {
    pub fn start(config: CoreConfig, image: DiskImage, now: Now) -> Self {
        let disk = Arc::new(SimulatedFileSystem::from_image(image));
        let storage_config = StorageConfig::new(config.world_id.0, config.node_id.0);
        let (wal, writer, recovered) =
            zinc_flux_storage::open(disk.clone(), storage_config).unwrap();
        let core = NodeCore::new(config, wal, recovered, now).unwrap();
        Self {
            core,
            disk,
            events: Vec::new(),
            schedule: BTreeMap::new(),
            is_disk_stalled: false,
            writer,
            batch: None,
        }
    }

    /// Completes the previous step's sync, ticks the regions that are due and processes all input.
    pub fn run_step(&mut self, now: Now, is_ticking: bool) {
        if let Some(mut batch) = self.batch.take_if(|_| !self.is_disk_stalled) {
            self.writer.write_batch(&mut batch).unwrap();
            self.core.handle_batch_synced(now, batch);
        }
        for (&region, (period, tick_time)) in &mut self.schedule {
            if is_ticking && *tick_time <= now.monotonic {
                *tick_time = now.monotonic + *period;
                if let Ok(mut tick) = self.core.begin_tick(now, region) {
                    spread_ore(&mut tick);
                    self.core
                        .commit_tick(now, tick.seal(Duration::from_micros(10)))
                        .unwrap();
                }
            }
        }
        self.core.process(now);
        assert_eq!(self.core.get_fatal_error(), None);
        self.batch = self
            .batch
            .take()
            .or_else(|| self.core.take_write_batch(now));
        while let Some(event) = self.core.poll_event() {
            match event.kind {
                HostEventKind::RegionAcquired { tick_rate, .. }
                | HostEventKind::TickRateChanged { tick_rate } => {
                    self.schedule
                        .insert(event.region, (tick_rate.get_period(), now.monotonic));
                }
                HostEventKind::RegionReleased => {
                    assert!(self.schedule.remove(&event.region).is_some())
                }
                _ => {}
            }
            self.events.push(event);
        }
    }
}

/// Moves one unit from interior cell 5 to interior cell 6, and sends one unit on every lane.
pub fn spread_ore(tick: &mut RegionTick) {
    tick.apply_fluxes(
        ORE,
        &[Flux {
            from: 5,
            to: 6,
            amount: 1,
        }],
    )
    .unwrap();
    for link in tick.list_links() {
        let amounts = vec![1; tick.get_border_cells(link).len()];
        tick.send(link, ORE, &amounts, &mut amounts.clone())
            .unwrap();
    }
}
