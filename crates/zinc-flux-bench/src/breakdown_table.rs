//! Prints a [`Breakdown`] as Markdown tables.

use std::io::{self, Write};

use zinc_flux_workload::report::{Breakdown, TimeShares};

pub fn print_breakdown(output: &mut impl Write, breakdown: &Breakdown) -> io::Result<()> {
    print_phases(output, breakdown)?;
    print_shares(output, breakdown)?;
    print_machines(output, breakdown)?;
    print_command_kinds(output, breakdown)?;
    print_regions(output, breakdown)?;
    writeln!(
        output,
        "\nThe worst second has {:.0}% of the slowest 1% of the ticks.\n",
        breakdown.worst_second_fraction * 100.0
    )
}

fn print_header(output: &mut impl Write, titles: &[&str]) -> io::Result<()> {
    writeln!(
        output,
        "\n| {} |\n|{}",
        titles.join(" | "),
        "---|".repeat(titles.len())
    )
}

fn print_phases(output: &mut impl Write, breakdown: &Breakdown) -> io::Result<()> {
    let titles = [
        "Phase, ms",
        "Limit, typical / p99",
        "Typical",
        "Slowest 1% from",
        "Half of the machines",
        "90%",
        "Last",
        "Long tail",
    ];
    print_header(output, &titles)?;
    for phase in &breakdown.phases {
        let limit = (phase.limit_ms).map(|[median, p99]| format!("{median:.2} / {p99:.2}"));
        let ([median, p99], [half, most, last]) = (phase.duration_ms, phase.machine_medians_ms);
        writeln!(
            output,
            "| {} | {} | {median:.2} | {p99:.2} | {half:.2} | {most:.2} | {last:.2} | {:.2} |",
            phase.name,
            limit.unwrap_or_default(),
            last - most
        )?;
    }
    Ok(())
}

fn print_shares(output: &mut impl Write, breakdown: &Breakdown) -> io::Result<()> {
    let list_rows = |shares: TimeShares| {
        let active_share = shares.computing + shares.kernel + shares.disk + shares.cpu_wait;
        [
            ("Computing, with TLS", shares.computing),
            (
                "In the kernel: sending, receiving, waking threads and submitting writes",
                shares.kernel,
            ),
            ("On disk, in synced writes", shares.disk),
            ("Waiting for a CPU", shares.cpu_wait),
            (
                "The remainder: asleep until the next tick or packet",
                (1.0 - active_share).max(0.0),
            ),
            (
                "Holding the node's lock, which overlaps the rows above",
                shares.lock_held,
            ),
        ]
    };
    print_header(
        output,
        &[
            "Thread time per second of a leader",
            "First 90% by CPU",
            "Last 10%",
        ],
    )?;
    for ((name, first), (_, last)) in list_rows(breakdown.first_nodes)
        .into_iter()
        .zip(list_rows(breakdown.last_nodes))
    {
        writeln!(
            output,
            "| {name} | {:.1}% | {:.1}% |",
            first * 100.0,
            last * 100.0
        )?;
    }
    Ok(())
}

fn print_machines(output: &mut impl Write, breakdown: &Breakdown) -> io::Result<()> {
    let titles = [
        "Machine",
        "Share of the slowest 1% / of all ticks",
        "p99 of the three phases, ms",
        "Ticks/s",
        "Commands/s",
        "Cores",
        "CPU wait per CPU second",
        "Sync, ms",
        "Failovers",
    ];
    print_header(output, &titles)?;
    for machine in (breakdown.slowest_machines.iter()).chain([&breakdown.mean_machine]) {
        writeln!(
            output,
            "| {} | {:.1}% / {:.1}% | {} | {:.0} | {:.0} | {:.2} | {:.2} | {:.2} | {:.1} |",
            (machine.machine_index).map_or("Mean".to_owned(), |index| index.to_string()),
            machine.slow_sample_fraction * 100.0,
            machine.sample_fraction * 100.0,
            machine
                .phase_p99_ms
                .map(|p99| format!("{p99:.1}"))
                .join(", "),
            machine.ticks_per_s,
            machine.commands_per_s,
            machine.cpu_cores,
            machine.cpu_wait_ratio,
            machine.sync_ms,
            machine.failover_count
        )?;
    }
    Ok(())
}

fn print_command_kinds(output: &mut impl Write, breakdown: &Breakdown) -> io::Result<()> {
    if !breakdown.command_kinds.is_empty() {
        print_header(
            output,
            &["Command", "Count", "Late", "Shed", "p50 / p99, ms"],
        )?;
    }
    for kind in &breakdown.command_kinds {
        writeln!(
            output,
            "| {} | {} | {} | {} | {:.1} / {:.1} |",
            kind.kind,
            kind.command_count,
            kind.late_count,
            kind.shed_count,
            kind.latency_ms.p50,
            kind.latency_ms.p99
        )?;
    }
    Ok(())
}

fn print_regions(output: &mut impl Write, breakdown: &Breakdown) -> io::Result<()> {
    if !breakdown.slowest_regions.is_empty() {
        print_header(
            output,
            &["Region", "Leader", "Its cores", "Commands", "Late", "Shed"],
        )?;
    }
    for region in &breakdown.slowest_regions {
        writeln!(
            output,
            "| {} | {} | {:.2} | {} | {} | {} |",
            region.region.0,
            region.leader,
            region.leader_cpu_cores,
            region.command_count,
            region.late_count,
            region.shed_count
        )?;
    }
    Ok(())
}
