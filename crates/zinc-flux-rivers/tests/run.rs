//! The example as a user runs it. It exits with an error unless its audit balances.

use std::process::Command;

#[test]
fn ticks_on_both_back_ends_and_balances() {
    check_comparison(&[]);
}

#[test]
fn ticks_on_remote_hosts_and_balances() {
    check_comparison(&["--remote-hosts"]);
}

fn check_comparison(options: &[&str]) {
    let output = Command::new(env!("CARGO_BIN_EXE_zinc-flux-rivers"))
        .args("--width 32 --sunlight --warmup-s 1 --duration-s 2 --data-dir".split(' '))
        .arg(env!("CARGO_TARGET_TMPDIR"))
        .args(options)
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

#[test]
fn covered_mode_logs_less_in_every_scene_that_has_inflow() {
    let output = Command::new(env!("CARGO_BIN_EXE_zinc-flux-rivers"))
        .args("--width 48 --warmup-s 3 --duration-s 2 --scenes".split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let stdout = String::from_utf8(output.stdout).unwrap();
    let rows = stdout.lines().skip(1).map(|line| {
        let columns = Vec::from_iter(line.split_whitespace());
        (columns[0], columns[2].parse::<usize>().unwrap())
    });
    let rows = Vec::from_iter(rows);
    assert_eq!(rows.len(), 16, "{stdout}");
    for &[(scene, exact_bytes), (_, covered_bytes)] in rows.as_chunks().0 {
        assert!(covered_bytes < exact_bytes || scene == "Lake", "{stdout}");
    }
}
