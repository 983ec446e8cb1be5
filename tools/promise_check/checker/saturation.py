"""Checks the effects of a flood, and that it spares other callers and the ticks (P12)."""

from collections import Counter

from ..history import History, JsonObject
from .report import Report

SATURATION_CHECK_NAMES = ("overload_effects", "overload_reads", "overload_isolation")
# The machine of a run may be busy, so these limits detect a standstill and not a slowdown.
MIN_TICK_FRACTION = 0.25
MAX_RECOVERY_S = 10


def check_saturations(history: History, report: Report) -> None:
    """Runs the checks of `SATURATION_CHECK_NAMES`."""
    for event in history.select_events("saturation"):
        check_effects(event, report)
        check_reads(event, report)
        if not event["has_fault"]:
            check_isolation(event, report)


def check_effects(event: JsonObject, report: Report) -> None:
    """Checks that each acknowledged command took effect once and whole, and no refused one."""
    source_change, payer_change, payee_change = event["changes"]
    source_count, remainder = divmod(source_change, event["sources_per_command"])
    is_whole = remainder == 0 and payer_change == -payee_change
    report.check_condition("overload_effects", is_whole, event["changes"])
    for kind, executed_count in (("source", source_count), ("transfer", payee_change)):
        counts = Counter(event["counts"][kind])
        report.statistics.update({f"flood commands, {name}": counts[name] for name in counts})
        is_valid = counts.keys() <= {"applied", "unknown", "not_admitted"}
        is_valid &= 0 <= executed_count - counts["applied"] <= counts["unknown"]
        report.check_condition("overload_effects", is_valid, executed_count, kind, "for", counts)


def check_reads(event: JsonObject, report: Report) -> None:
    """Checks that each read shows whole commands, all acknowledged ones and all read earlier."""
    earlier_count = 0
    for item in (item for item in event["observations"] if "change" in item):
        count, remainder = divmod(item["change"], event["sources_per_command"])
        is_valid = remainder == 0 and count >= max(earlier_count, item["acknowledged_count"])
        report.check_condition("overload_reads", is_valid, item, "after", earlier_count)
        earlier_count = count


def check_isolation(event: JsonObject, report: Report) -> None:
    """Checks that the bystander is served, that the region ticks, and that the overload ends."""
    observations = event["observations"]
    for item in observations:
        report.check_condition("overload_isolation", item["status"] == 200, item)
    samples = [item for item in observations if "tick" in item]
    if len(samples) > 1:
        duration_s = samples[-1]["end"] - samples[0]["end"]
        fraction = (samples[-1]["tick"] - samples[0]["tick"]) / (duration_s * event["tick_hz"])
        report.statistics["percent of ticks in a flood"] = round(100 * fraction)
        report.check_condition("overload_isolation", fraction >= MIN_TICK_FRACTION, samples)
    recovery_s = event["recovery_s"]
    report.check_condition("overload_isolation", recovery_s <= MAX_RECOVERY_S, recovery_s, "s")
    latencies_ms = [round(1000 * (item["end"] - item["start"])) for item in observations]
    report.statistics["slowest bystander command in a flood, ms"] = max(latencies_ms, default=0)
    # Balancing also changes leaders, so this is no violation.
    report.statistics["leader changes in a flood without a fault"] += event["has_new_leader"]
