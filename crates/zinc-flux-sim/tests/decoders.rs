//! Runs each fuzz target on a fixed sample of random inputs.

use zinc_flux_sim::fuzz;

fn check_target(target: fn(&[u8])) {
    for seed in 0..20_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut input = vec![0; rng.usize(2..=18)];
        rng.fill(&mut input);
        assert!(
            std::panic::catch_unwind(|| target(&input)).is_ok(),
            "input {input:?}"
        );
    }
}

#[test]
fn packet_decoder_never_panics() {
    check_target(fuzz::fuzz_packet);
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
