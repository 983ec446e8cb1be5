//! Sends the ticks of some regions to their shard.
//!
//! Each receiving node has one stream per shard, named by its index. An entry's field holds the
//! scheduled time of the tick, and its value the transfers. An empty field ends the stream.

use std::ops::Range;

use anyhow::Result;
use redis::{Connection, Pipeline};
use zinc_flux_workload::{DueTick, FrameLoop};

use crate::Run;

/// The approximate number of entries that a stream retains.
const MAX_STREAM_LENGTH: usize = 20_000;

/// A connection whose replies are read only before its next use.
///
/// `WAITAOF` blocks its connection, and a replica confirms a sync only when it is asked again. A
/// producer therefore rotates through several connections, and its ticks run ahead of the syncs.
pub struct PipelinedConnection {
    connection: Connection,
    pending_reply_count: usize,
}

impl PipelinedConnection {
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            pending_reply_count: 0,
        }
    }

    fn read_replies(&mut self) -> Result<()> {
        for _ in 0..std::mem::take(&mut self.pending_reply_count) {
            self.connection.recv_response()?.extract_error()?;
        }
        Ok(())
    }

    fn send_pipeline(&mut self, pipeline: &Pipeline) -> Result<()> {
        self.pending_reply_count += pipeline.len();
        Ok(self
            .connection
            .send_packed_command(&pipeline.get_packed_pipeline())?)
    }
}

/// Adds the transaction of `tick` to `pipeline` and returns its number of transfers.
fn add_transaction(run: &Run, pipeline: &mut Pipeline, tick: DueTick, payload: &[u8]) -> usize {
    let mut batches: Vec<(u32, usize)> = Vec::new();
    for (receiver, mean_count) in run.plan.list_link_loads(tick.region, tick.frame) {
        let (node, transfer_count) = (
            run.plan.get_initial_leader(receiver),
            (mean_count + fastrand::f64()) as usize,
        );
        match batches
            .iter_mut()
            .find(|batch| run.options.merge_links && batch.0 == node)
        {
            Some(batch) => batch.1 += transfer_count,
            None => batches.push((node, transfer_count)),
        }
    }
    let scheduled_us = (tick.scheduled_time.as_micros() as u64).to_le_bytes();
    pipeline.cmd("MULTI");
    pipeline
        .cmd("SET")
        .arg(format!("region:{}", tick.region))
        .arg(&payload[..run.options.state_bytes]);
    for &(node, transfer_count) in &batches {
        let transfers = &payload[..transfer_count * run.options.transfer_bytes as usize];
        pipeline.cmd("XADD").arg((
            node,
            "MAXLEN",
            "~",
            MAX_STREAM_LENGTH,
            "*",
            &scheduled_us[..],
            transfers,
        ));
    }
    pipeline.cmd("EXEC");
    batches.iter().map(|batch| batch.1).sum()
}

/// Runs producer `index` of `shard` until the load ends, and returns its measured transfer count.
pub fn send_ticks(
    run: &Run,
    mut connections: Vec<PipelinedConnection>,
    shard: usize,
    index: usize,
) -> Result<u64> {
    let plan = &run.plan;
    let mut regions: Vec<_> = plan
        .list_regions()
        .filter(|&region| run.get_shard(region) == shard)
        .collect();
    // Sorting gives each producer an equal share of the fast regions.
    regions.sort_by_key(|region| plan.world.regions[region.0 as usize].tick_rate.get_period());
    let mut frame_loop = FrameLoop::new(plan.clone(), shard as u32);
    for &region in regions
        .iter()
        .skip(index)
        .step_by(run.options.producer_count as usize)
    {
        frame_loop.add_region(run.start.elapsed(), region);
    }
    let max_transfer_count =
        6 * (plan.workload.world.cells_per_border as usize * plan.world.quantities.len() + 1);
    let mut payload = vec![
        0;
        run.options
            .state_bytes
            .max(max_transfer_count * run.options.transfer_bytes as usize)
    ];
    fastrand::fill(&mut payload);

    let (mut pipeline, mut measured_count) = (Pipeline::new(), 0);
    while let Some(frame_time) = frame_loop
        .get_next_timeout()
        .filter(|time| *time < plan.get_load_end())
    {
        run.sleep_until(frame_time);
        let now = run.start.elapsed().min(plan.get_load_end());
        pipeline.clear();
        while let Some(tick) = frame_loop.poll_tick(now) {
            let transfer_count = add_transaction(run, &mut pipeline, tick, &payload);
            measured_count += if run.is_measured(tick.scheduled_time) {
                transfer_count as u64
            } else {
                0
            };
        }
        connections[0].send_pipeline(pipeline.cmd("WAITAOF").arg((1, 1, 0)))?;
        connections.rotate_left(1);
        connections[0].read_replies()?;
    }
    connections
        .iter_mut()
        .try_for_each(PipelinedConnection::read_replies)?;
    Ok(measured_count)
}

pub fn close_streams(mut connection: Connection, nodes: Range<u32>) -> Result<()> {
    for node in nodes {
        redis::cmd("XADD")
            .arg((node, "*", "", ""))
            .exec(&mut connection)?;
    }
    Ok(())
}
