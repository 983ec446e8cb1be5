"""The workload runs of measure_performance.py, and the report fields that each one prints."""

from dataclasses import dataclass
from typing import Any

# Each label's path in a report, and its unit in the report's units. `*` selects a whole list.
FIELDS: dict[str, tuple[str, float]] = {
    "Mtransfers/s": ("transfers_per_s", 1e6),
    "cores": ("cpu_cores", 1),
    "server_cores": ("server_cpu_cores", 1),
    "host_cores": ("host_cpu_cores", 1),
    "storage_cores": ("storage_cpu_cores", 1),
    "border_p50": ("border_latency_ms.p50", 1),
    "border_p99": ("border_latency_ms.p99", 1),
    "kcommands/s": ("completed_commands_per_s", 1e3),
    "p50": ("command_latency_ms.p50", 1),
    "p99": ("command_latency_ms.p99", 1),
    "payment_p99": ("payment_latency_ms.p99", 1),
    "shed": ("shed_command_count", 1),
    "ticks%": ("on_time_tick_fraction", 0.01),
    "failovers": ("failover_count", 1),
    "leader_changes": ("leader_change_count", 1),
    "MiB": ("max_node_rss_bytes", 2**20),
    "holds%": ("long_lock_hold_fraction", 0.01),
    "hold_max": ("max_lock_hold_ms", 1),
    "disk_MB/s": ("disk_bytes_per_s", 1e6),
    "disk_B/transfer": ("disk_bytes_per_transfer", 1),
    "generator_delay": ("max_generator_delay_ms", 1),
    "audits": ("audit_count", 1),
    "incomplete_audits": ("incomplete_audit_count", 1),
    "quiet_p99": ("quiet_groups.*.command_latency_ms.p99", 1),
    "quiet_burst_p99": ("quiet_groups.*.burst_command_latency_ms.p99", 1),
    "quiet_shed": ("quiet_groups.*.shed_command_count", 1),
    "shared_leader": ("quiet_groups.*.shared_leader_fraction", 1),
    "pause": ("faults.*.max_region_pause_ms", 1),
    "failover_max": ("faults.*.failover_ms.max", 1),
    "fast_resume_max": ("faults.*.fast_resume_ms.max", 1),
    "restoration": ("faults.*.replica_restoration_ms", 1),
    "unaffected_p99": ("faults.*.unaffected_border_latency_ms.p99", 1),
    "border_p99_by_s": ("time_series.*.border_p99_ms", 1),
    "p99_by_s": ("time_series.*.command_latency_ms.p99", 1),
    "kcommands_by_s": ("time_series.*.completed_command_count", 1e3),
}


@dataclass(frozen=True)
class WorkloadRun:
    """A run of `zinc-flux-bench`, or of `zinc-flux-valkey-baseline`, and its labels in `FIELDS`."""

    workload: str
    warmup_s: int
    duration_s: int
    fields: str
    overrides: tuple[str, ...] = ()
    options: tuple[str, ...] = ()
    is_valkey: bool = False


def format_value(value: Any, keys: list[str], unit: float) -> str:
    """Formats the number at the path `keys` below `value`. It is empty if that is absent or null."""
    if value is None:
        return ""
    if not keys:
        number = value / unit
        return f"{number:.0f}" if number >= 100 else f"{number:.{3 + (unit < 1)}g}"
    if keys[0] == "*":
        return ",".join(format_value(item, keys[1:], unit) for item in value)
    return format_value(value.get(keys[0]), keys[1:], unit)


def format_fields(report: dict[str, Any], labels: str) -> str:
    """Formats the fields of `report` that the space-separated `labels` name. Times are in ms."""
    pairs = []
    for label in labels.split():
        path, unit = FIELDS[label]
        if text := format_value(report, path.split("."), unit):
            pairs.append(f"{label}={text}")
    return " ".join(pairs)


WORLD_FIELDS = "Mtransfers/s cores border_p50 border_p99 p99 MiB failovers"
COMMAND_FIELDS = "kcommands/s cores server_cores p50 p99 shed failovers"
TRADE_FIELDS = f"{COMMAND_FIELDS} payment_p99 MiB audits incomplete_audits"
FLOOD_FIELDS = (
    "kcommands/s ticks% failovers MiB holds% hold_max generator_delay "
    "quiet_p99 quiet_burst_p99 quiet_shed shared_leader p99_by_s kcommands_by_s"
)
SLOW_FIELDS = "failovers leader_changes border_p99_by_s"
FAULT_FIELDS = "pause failover_max fast_resume_max"


def build_crowded_run(
    rate: int, *overrides: str, duration_s: int = 7, is_valkey: bool = False
) -> WorkloadRun:
    """Returns a run in which each of 24,000 players in one region sends `rate` commands/s."""
    load = ("players.player_count=24000", f"players.commands_per_player_per_s={rate}")
    options = ("--commands",) if is_valkey else ()
    return WorkloadRun(
        "crowded_region",
        3,
        duration_s,
        COMMAND_FIELDS,
        load + overrides,
        options,
        is_valkey,
    )


def build_flood_run(workload: str, flood_s: int = 6) -> WorkloadRun:
    """Returns a run with 3 s before the flood and 9 s after it."""
    overrides = (
        "players.bursts.0.at_s=3",
        f"players.bursts.0.duration_s={flood_s}",
        f"expected.fault_free_window_s=[3,{3 + flood_s}]",
    )
    return WorkloadRun(workload, 1, flood_s + 12, FLOOD_FIELDS, overrides)


def build_slow_run(workload: str, fault_count: int) -> WorkloadRun:
    """Returns a run whose faults last from second 4 to its end at second 22."""
    overrides = ["expected.fault_free_window_s=[0,4]"]
    for index in range(fault_count):
        overrides += [f"faults.{index}.at_s=4", f"faults.{index}.duration_s=18"]
    return WorkloadRun(workload, 10, 22, SLOW_FIELDS, tuple(overrides))


WORKLOAD_RUNS = {
    "zirconia": WorkloadRun("zirconia", 15, 8, f"{WORLD_FIELDS} holds%"),
    "crowded.full": build_crowded_run(43),
    "crowded.valkey": build_crowded_run(43, is_valkey=True),
    "crowded.quarter": build_crowded_run(11),
    "crowded.half": build_crowded_run(21),
    "crowded.no_carries": build_crowded_run(43, "players.command_mix.carry=0"),
    "crowded.minute": build_crowded_run(43, duration_s=60),
    "overload.3x_1": build_flood_run("overload_3x_1_client"),
    "overload.3x_40_followers": build_flood_run("overload_3x_40_clients_followers"),
    "overload.10x_40": build_flood_run("overload_10x_40_clients"),
    "overload.10x_40_long": build_flood_run("overload_10x_40_clients", 30),
    "overload.burst": build_flood_run("overload_burst", 4),
    "slow.machines": build_slow_run("slow_machines", 2),
    "slow.disks": build_slow_run("slow_disks", 2),
    "slow.physics": build_slow_run("heavy_region", 1),
    "slow.steal": WorkloadRun("cpu_steal", 3, 40, "failovers leader_changes"),
    "launch": WorkloadRun("launch", 0, 25, "failovers leader_changes p99_by_s"),
    "trade.idle_world": WorkloadRun("idle_world_trade", 15, 15, TRADE_FIELDS),
    "trade.offline": WorkloadRun("offline_payments", 12, 10, TRADE_FIELDS),
    "borders.capacity": WorkloadRun(
        "capacity",
        8,
        7,
        "Mtransfers/s cores border_p99 ticks%",
        ("deployment.node_count=3", "ticks.slow_hz=1"),
    ),
    "borders.exchange": WorkloadRun(
        "exchange_only", 15, 8, "Mtransfers/s cores border_p99 disk_B/transfer"
    ),
    "borders.valkey": WorkloadRun(
        "exchange_only",
        3,
        8,
        "Mtransfers/s cores border_p99",
        options=("--merge-links",),
        is_valkey=True,
    ),
    "machine_loss": WorkloadRun(
        "zirconia_machine_loss",
        15,
        14,
        f"border_p99 {FAULT_FIELDS} restoration unaffected_p99",
        ("faults.0.at_s=4", "expected.fault_free_window_s=[0,4]"),
    ),
    "remote.zirconia": WorkloadRun(
        "remote_zirconia", 15, 8, f"{WORLD_FIELDS} host_cores storage_cores"
    ),
    "remote.host_faults": WorkloadRun("remote_host_faults", 4, 39, FAULT_FIELDS),
    "remote.storage_faults": WorkloadRun("remote_storage_faults", 4, 40, FAULT_FIELDS),
    "remote.fleet": WorkloadRun("remote_fleet_replacement", 4, 33, FAULT_FIELDS),
    "physics.zirconia": WorkloadRun(
        "zirconia_rivers", 15, 8, f"{WORLD_FIELDS} disk_MB/s"
    ),
    "physics.million_values": WorkloadRun(
        "million_values", 5, 8, "cores border_p99 disk_MB/s"
    ),
}
