//! Counts which single-bit errors in a tick's record `apply_record` refuses.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use zinc_flux_ledger::{LedgerConfig, LinkExchange, OpenTick, RegionId, RegionLeader, RegionState};
use zinc_flux_workload::{DueTick, TickGenerator};

use crate::Layout;

const RECORD_COUNT: usize = 240;
/// The records after the damaged one that are applied too. They include a field checkpoint.
const LATER_RECORD_COUNT: usize = 120;

pub fn count_outcomes(layout: &Layout) {
    let region = layout
        .list_regions()
        .find(|&region| layout.is_fast(region))
        .unwrap();
    let (mut state, config) = (layout.build_state(region), LedgerConfig::default());
    let mut leader = Box::new(RegionLeader::new(&state, config));
    let mut exchange = LinkExchange::new(&state, config, 0);
    let (mut generator, mut records) = (TickGenerator::new(layout.plan.clone()), Vec::new());
    for frame in 0..RECORD_COUNT as u64 {
        let time = Duration::from_secs(frame) / 60;
        let due = DueTick {
            region: RegionId(region),
            frame,
            scheduled_time: time,
            begin_time: time,
        };
        let mut tick = OpenTick::begin(leader, &mut exchange, time);
        generator.run_tick(&mut tick, 1, due, &mut ()).unwrap();
        let record;
        (leader, record) = tick.seal().finish(&mut exchange);
        records.push(record);
    }
    let apply_record = |state: &mut RegionState, record: &[u8]| {
        let index = state.get_applied_index() + 1;
        catch_unwind(AssertUnwindSafe(|| {
            state.apply_record(index, record).is_ok()
        }))
    };
    let (mut random, mut counts) = (fastrand::Rng::with_seed(1), BTreeMap::<_, u32>::new());
    for (index, record) in records[..RECORD_COUNT - LATER_RECORD_COUNT]
        .iter()
        .enumerate()
    {
        for _ in 0..100 {
            let (mut copy, mut damaged_record) = (state.clone(), record.to_vec());
            damaged_record[random.usize(..record.len())] ^= 1 << random.u8(..8);
            let mut later_records = records[index + 1..].iter().take(LATER_RECORD_COUNT);
            let outcome = match apply_record(&mut copy, &damaged_record) {
                Err(_) => "panic",
                Ok(false) => "refused",
                Ok(true)
                    if later_records
                        .all(|record| apply_record(&mut copy, record).unwrap_or(false)) =>
                {
                    "accepted"
                }
                Ok(true) => "accepted, and a later record refused",
            };
            *counts.entry(outcome).or_default() += 1;
        }
        assert!(apply_record(&mut state, record).unwrap());
    }
    println!("{counts:?}");
}
