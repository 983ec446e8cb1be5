//! Runs each fuzz target on a fixed sample of random inputs.
//!
//! `ZINC_FLUX_FUZZ_FACTOR=N` makes each sample N times as large.

use rayon::prelude::*;
use zinc_flux_sim::fuzz;

fn get_sample_factor() -> u16 {
    let factor = std::env::var("ZINC_FLUX_FUZZ_FACTOR");
    factor.map_or(1, |text| {
        text.parse().expect("ZINC_FLUX_FUZZ_FACTOR is an integer")
    })
}

fn check_target(target: fn(&[u8])) {
    for seed in 0..20_000 * u64::from(get_sample_factor()) {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut input = vec![0; rng.usize(2..=18)];
        rng.fill(&mut input);
        assert!(
            std::panic::catch_unwind(|| target(&input)).is_ok(),
            "input {input:?}"
        );
    }
}

/// Runs `target` on `input_count` clusters, whose counts of damaged packets must reach `min_copy_count`.
fn check_cluster_target(target: fn(&[u8]) -> usize, input_count: u16, min_copy_count: usize) {
    let run_input = |input: u16| {
        let result = std::panic::catch_unwind(|| target(&input.to_le_bytes()));
        result.unwrap_or_else(|_| panic!("input {input}"))
    };
    let inputs = 0..input_count.saturating_mul(get_sample_factor());
    let copy_count: usize = inputs.into_par_iter().map(run_input).sum();
    assert!(copy_count >= min_copy_count, "copy_count {copy_count}");
}

#[test]
fn damaged_packets_change_nothing() {
    check_cluster_target(fuzz::fuzz_packet, 10, 20_000);
}

#[test]
fn damaged_messages_cause_no_panic() {
    check_cluster_target(fuzz::fuzz_message, 100, 20_000);
}

#[test]
fn damaged_session_messages_cause_no_panic() {
    check_cluster_target(fuzz::fuzz_session, 100, 5_000);
}

#[test]
fn accepted_frames_keep_the_region_balanced() {
    check_target(fuzz::fuzz_frame);
}

#[test]
fn accepted_records_leave_a_valid_state() {
    check_target(fuzz::fuzz_record);
}

#[test]
fn accepted_snapshots_round_trip() {
    check_target(fuzz::fuzz_snapshot);
}

#[test]
fn recovered_logs_are_contiguous() {
    check_target(fuzz::fuzz_log);
}

#[test]
fn decoded_account_pages_survive_another_snapshot() {
    check_target(fuzz::fuzz_account_pages);
}

#[test]
fn decoded_blobs_are_complete() {
    check_target(fuzz::fuzz_blobs);
}

#[test]
fn accepted_stream_messages_round_trip() {
    check_target(fuzz::fuzz_stream);
}

#[test]
fn subscribers_decode_the_exact_values() {
    check_target(fuzz::fuzz_subscription);
}

#[test]
fn cell_map_parser_survives_random_edits() {
    check_target(fuzz::fuzz_cell_map);
}

#[test]
fn reconciled_logs_give_valid_states() {
    check_target(fuzz::fuzz_salvage);
}

#[test]
fn accepted_host_records_keep_the_world_balanced() {
    check_target(fuzz::fuzz_host_record);
}

#[test]
fn accepted_manifests_and_cut_indexes_are_usable() {
    check_target(fuzz::fuzz_archive);
}

#[test]
fn accepted_records_leave_a_decodable_history() {
    check_target(fuzz::fuzz_history);
}
