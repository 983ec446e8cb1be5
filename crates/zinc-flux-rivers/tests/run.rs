//! The example as a user runs it. It exits with an error unless its audit balances.

use std::process::Command;

#[test]
fn ticks_on_both_back_ends_and_balances() {
    let output = Command::new(env!("CARGO_BIN_EXE_zinc-flux-rivers"))
        .args("--width 32 --sunlight --warmup-s 1 --duration-s 2 --data-dir".split(' '))
        .arg(env!("CARGO_TARGET_TMPDIR"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let stdout = String::from_utf8(output.stdout).unwrap();
    let row = stdout
        .lines()
        .find_map(|line| line.strip_prefix("ticks_per_s"));
    let rates: Vec<f64> = row
        .unwrap()
        .split_whitespace()
        .map(|rate| rate.parse().unwrap())
        .collect();
    assert!(
        rates.len() == 3 && rates.iter().all(|&rate| rate > 0.0),
        "{stdout}"
    );
}
