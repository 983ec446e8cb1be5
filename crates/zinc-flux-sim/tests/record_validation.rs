//! The validation of remote hosts' records, with correct records and with wrong bits.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use zinc_flux_ledger::ValidationError;
use zinc_flux_sim::fuzz::run_hosted_world;

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// Set `VALIDATION_SEED_COUNT` for a longer run.
#[test]
fn accepts_correct_records_with_the_output_of_their_leader() {
    let mut event_counts = BTreeMap::new();
    for seed in 0..read_setting("VALIDATION_SEED_COUNT", 200) {
        run_hosted_world(seed, &mut event_counts);
    }
    println!("{event_counts:?}");
    assert_eq!(event_counts.len(), 9, "{event_counts:?}");
    assert!(
        event_counts.values().all(|&count| count > 0),
        "{event_counts:?}"
    );
}

/// `BIT_ERROR_SEED_COUNT=20 BIT_ERROR_INTERVAL=1` flips every bit of the records of 20 runs.
#[test]
fn no_accepted_bit_error_unbalances_the_world_or_stops_a_replica() {
    let interval = read_setting("BIT_ERROR_INTERVAL", 101) as usize;
    let first_seed = read_setting("BIT_ERROR_FIRST_SEED", 0);
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in first_seed..first_seed + read_setting("BIT_ERROR_SEED_COUNT", 4) {
        let samples = run_hosted_world(seed, &mut BTreeMap::new());
        let errors = samples.iter().enumerate().flat_map(|(number, sample)| {
            (0..8 * sample.get_record().len()).map(move |bit| (number, sample, bit))
        });
        for (number, sample, bit) in errors.step_by(interval) {
            let mut record = sample.get_record().to_vec();
            record[bit / 8] ^= 1 << (bit % 8);
            match catch_unwind(AssertUnwindSafe(|| sample.check_replacement(record))) {
                Ok(Ok(())) => accepted_count += 1,
                Ok(Err(ValidationError::Panic { .. })) | Err(_) => panic!(
                    "seed {seed}, record {number}, byte {}, bit {}: {:?}",
                    bit / 8,
                    bit % 8,
                    sample.get_record()
                ),
                Ok(Err(_)) => refused_count += 1,
            }
        }
    }
    println!("{accepted_count} accepted, {refused_count} refused");
    assert!(accepted_count > 100 && refused_count > 100);
}
