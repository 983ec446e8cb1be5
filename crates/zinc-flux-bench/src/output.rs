//! The report file, the printed summary and the exit code.
//!
//! Invariant: inputs and output paths are checked before a workload starts, and a workload that
//! started writes a report even if it fails.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use zinc_flux::Tuning;
use zinc_flux_workload::report::Latency;
use zinc_flux_workload::{Observation, Plan, Report};

use crate::arguments::{WorkloadArguments, load_plan, parse_tuning};
use crate::breakdown_table::print_breakdown;
use crate::history_file::Recorder;

/// Loads the workload of `arguments`, calls `execute` and publishes its report.
pub fn execute_workload(
    arguments: &WorkloadArguments,
    execute: impl FnOnce(Arc<Plan>, Tuning, &mut Recorder) -> anyhow::Result<Report>,
) -> anyhow::Result<ExitCode> {
    let plan = Arc::new(load_plan(&arguments.path, &arguments.list_overrides())?);
    let tuning = parse_tuning(&arguments.tuning)?;
    let report_file = ReportFile::open(arguments.report.as_deref())?;
    let mut recorder = Recorder::create(
        plan.clone(),
        arguments.history.as_deref(),
        arguments.breakdown,
    )?;
    match execute(plan, tuning, &mut recorder) {
        Ok(report) => report_file.publish_report(&report),
        Err(error) => {
            recorder.record_batches(vec![vec![Observation::Error(format!("{error:#}"))]]);
            report_file.write_report(&recorder.build_report())?;
            Err(error)
        }
    }
}

/// The destination of `--report`, if there is one.
pub struct ReportFile(Option<PathBuf>);

fn describe_write_error(path: &Path) -> String {
    format!("cannot write --report {}", path.display())
}

impl ReportFile {
    /// Checks that `path` is writable, without changing an existing file.
    pub fn open(path: Option<&Path>) -> anyhow::Result<Self> {
        if let Some(path) = path {
            File::options()
                .append(true)
                .create(true)
                .open(path)
                .with_context(|| describe_write_error(path))?;
        }
        Ok(Self(path.map(Path::to_owned)))
    }

    fn write_report(&self, report: &Report) -> anyhow::Result<()> {
        let Some(path) = &self.0 else {
            return Ok(());
        };
        fs::write(path, serde_json::to_string_pretty(report)? + "\n")
            .with_context(|| describe_write_error(path))
    }

    /// Writes `report`, prints its summary and returns the exit code.
    pub fn publish_report(&self, report: &Report) -> anyhow::Result<ExitCode> {
        self.write_report(report)?;
        match print_summary(&mut io::stdout().lock(), report) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::from(u8::from(!report.failures.is_empty()))),
        }
    }
}

fn print_latency(output: &mut impl Write, name: &str, latency: Latency) -> io::Result<()> {
    let Latency {
        p50,
        p99,
        p999,
        max,
        sample_count,
    } = latency;
    if sample_count == 0 {
        return Ok(());
    }
    writeln!(
        output,
        "{name:<28}p50 {p50:.1}, p99 {p99:.1}, p999 {p999:.1}, max {max:.1} ({sample_count} samples)"
    )
}

fn print_performance(output: &mut impl Write, report: &Report) -> io::Result<()> {
    let performance = &report.performance;
    let worst_minute_p99_ms = match report.worst_minute_command_p99_ms {
        f64::MAX => f64::INFINITY,
        p99_ms => p99_ms,
    };
    for (name, value, precision) in [
        ("transfers_per_s", performance.transfers_per_s, 0),
        ("commands_per_s", performance.commands_per_s, 0),
        (
            "completed_commands_per_s",
            performance.completed_commands_per_s,
            0,
        ),
        (
            "unknown_command_count",
            performance.unknown_command_count as f64,
            0,
        ),
        (
            "shed_command_count",
            performance.shed_command_count as f64,
            0,
        ),
        ("worst_minute_command_p99_ms", worst_minute_p99_ms, 1),
        (
            "crowded_command_p99_ms",
            report.crowded_command_latency_ms.p99,
            1,
        ),
        ("cpu_cores", performance.cpu_cores, 3),
        ("generator_cpu_cores", performance.generator_cpu_cores, 3),
        ("client_cpu_cores", performance.client_cpu_cores, 3),
        (
            "max_generator_delay_ms",
            performance.max_generator_delay_ms,
            1,
        ),
        (
            "on_time_tick_fraction",
            performance.on_time_tick_fraction,
            5,
        ),
        ("disk_bytes_per_s", performance.disk_bytes_per_s, 0),
        (
            "disk_bytes_per_transfer",
            performance.disk_bytes_per_transfer,
            2,
        ),
        (
            "disk_growth_bytes_per_s",
            performance.disk_growth_bytes_per_s,
            0,
        ),
        ("syncs_per_s", performance.syncs_per_s, 0),
        ("network_bytes_per_s", performance.network_bytes_per_s, 0),
        (
            "network_bytes_per_transfer",
            performance.network_bytes_per_transfer,
            2,
        ),
        ("messages_per_s", performance.messages_per_s, 0),
        ("failover_count", performance.failover_count as f64, 0),
        ("leader_change_count", report.leader_change_count as f64, 0),
        ("max_node_rss_bytes", report.max_node_rss_bytes as f64, 0),
        (
            "max_node_connection_count",
            report.max_node_connection_count as f64,
            0,
        ),
        (
            "throttled_link_count",
            report.throttled_link_count as f64,
            0,
        ),
    ] {
        writeln!(output, "{name:<28}{value:.precision$}")?;
    }
    if let Some((host_cores, storage_cores)) = performance
        .host_cpu_cores
        .zip(performance.storage_cpu_cores)
    {
        writeln!(output, "{:<28}{host_cores:.3}", "host_cpu_cores")?;
        writeln!(output, "{:<28}{storage_cores:.3}", "storage_cpu_cores")?;
    }
    if let Some(hold_ms) = performance.max_lock_hold_ms {
        let fraction = performance.long_lock_hold_fraction.unwrap_or(0.0);
        writeln!(output, "{:<28}{hold_ms:.1}", "max_lock_hold_ms")?;
        writeln!(output, "{:<28}{fraction:.5}", "long_lock_hold_fraction")?;
    }
    print_latency(output, "border_latency_ms", performance.border_latency_ms)?;
    print_latency(output, "apply_staleness_ms", performance.apply_staleness_ms)?;
    print_latency(output, "command_latency_ms", performance.command_latency_ms)?;
    print_latency(output, "carry_latency_ms", performance.carry_latency_ms)?;
    print_latency(
        output,
        "teleport_latency_ms",
        performance.teleport_latency_ms,
    )?;
    print_latency(output, "payment_latency_ms", performance.payment_latency_ms)?;
    print_latency(output, "audit_duration_ms", report.audit_duration_ms)?;
    print_latency(
        output,
        "leader_change_pause_ms",
        report.leader_change_pause_ms,
    )
}

fn print_summary(output: &mut impl Write, report: &Report) -> io::Result<()> {
    if let Some(breakdown) = &report.breakdown {
        print_breakdown(output, breakdown)?;
    }
    print_performance(output, report)?;
    for group in &report.quiet_groups {
        writeln!(
            output,
            "quiet group {}: {} shed, {:.0}% on the crowded region's leader",
            group.name,
            group.shed_command_count,
            group.shared_leader_fraction * 100.0
        )?;
        print_latency(output, "  command_latency_ms", group.command_latency_ms)?;
        print_latency(
            output,
            "  burst_command_latency_ms",
            group.burst_command_latency_ms,
        )?;
    }
    for fault in &report.faults {
        let restoration = fault
            .replica_restoration_ms
            .map(|time_ms| format!(", replicas restored in {time_ms:.0} ms"));
        let observation = (fault.observed_s)
            .map(|[start_s, end_s]| format!(" (observed from {start_s:.2} to {end_s:.2} s)"));
        writeln!(
            output,
            "{} at {} s{}: pause {:.0} ms, catch-up {:.0} ms{}",
            serde_json::to_value(fault.kind)?["kind"]
                .as_str()
                .unwrap_or_default(),
            fault.at_s,
            observation.unwrap_or_default(),
            fault.max_region_pause_ms,
            fault.catch_up_ms,
            restoration.unwrap_or_default()
        )?;
        print_latency(output, "  failover_ms", fault.failover_ms)?;
        print_latency(output, "  fast_failover_ms", fault.fast_failover_ms)?;
        print_latency(output, "  fast_resume_ms", fault.fast_resume_ms)?;
        print_latency(output, "  command_latency_ms", fault.command_latency_ms)?;
    }
    for message in report.correctness.findings.iter().chain(&report.failures) {
        writeln!(output, "  {message}")?;
    }
    writeln!(
        output,
        "{} {}: {} link states, {} accounts and {} probes checked",
        report.name,
        if report.failures.is_empty() {
            "passed"
        } else {
            "FAILED"
        },
        report.correctness.verified_link_state_count,
        report.correctness.verified_account_count,
        report.correctness.verified_probe_count
    )
}
