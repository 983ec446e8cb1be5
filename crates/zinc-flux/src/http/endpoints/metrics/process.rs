//! The standard `process_` series, which Linux supplies in `/proc`. Other systems omit them.

use std::fs::read_to_string;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

/// `USER_HZ`, the unit of the times in `/proc`.
const CLOCK_TICKS_PER_S: f64 = 100.0;

/// Returns the number after `key` at the start of a line.
fn find_value(text: &str, key: &str) -> Option<f64> {
    let value = text.lines().find_map(|line| line.strip_prefix(key))?;
    value.split_whitespace().next()?.parse().ok()
}

#[rustfmt::skip]
pub(super) fn register_process_metrics(registry: &mut Registry) {
    let [stat, status, system_stat] =
        ["/proc/self/stat", "/proc/self/status", "/proc/stat"].map(|path| read_to_string(path).unwrap_or_default());
    // The numbers are those of proc_pid_stat(5). Field 2, the command, may contain spaces.
    let read_time_s = |field_number: usize| {
        let field = stat.rsplit_once(')')?.1.split_whitespace().nth(field_number - 3)?;
        Some(field.parse::<f64>().ok()? / CLOCK_TICKS_PER_S)
    };
    let read_bytes = |key| Some(find_value(&status, key)? * 1024.0);
    let start_time_s = find_value(&system_stat, "btime ").zip(read_time_s(22)).map(|(boot_s, start_s)| boot_s + start_s);
    for (name, help, value) in [
        ("start_time_seconds", "The Unix time at which the process started", start_time_s),
        ("resident_memory_bytes", "The resident memory of the process", read_bytes("VmRSS:")),
        ("virtual_memory_bytes", "The virtual memory of the process", read_bytes("VmSize:")),
        ("threads", "The threads of the process", find_value(&status, "Threads:")),
    ] {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
    if let Some((user_s, system_s)) = read_time_s(14).zip(read_time_s(15)) {
        registry.register("cpu_seconds", "The user and system time of the process", ConstCounter::new(user_s + system_s));
    }
}
