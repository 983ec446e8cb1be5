"""Checks a history against the promises. It reads nothing but the history."""

from ..history import History
from .accounts import TradeChecker, check_identities
from .archive import ARCHIVE_CHECK_NAMES, check_archive
from .carries import CarryChecker
from .commands import check_batches, collect_commands, normalize_refusals, order_commands
from .cuts import check_audits, check_conservation, check_links
from .reads import RegionTimeline
from .report import Report
from .saturation import SATURATION_CHECK_NAMES, check_saturations
from .topology import check_topology

CHECK_NAMES = (
    *("conservation", "audits", "cut_contents", "link_prefixes", "parcel_prefixes"),
    *("parcel_order", "carried_contents", "carried_location", "account_lookup"),
    *("exactly_once", "command_order", "command_results", "retry_results", "key_reuse"),
    *("linearizable_reads", "feed", "change_stream", "status_codes", "liveness"),
    *("account_creation", "unique_accounts", "trade_outcomes", "trade_atomicity"),
    *("backup_contents", "closed_borders", "inheritance", "admission", "idle_accounts"),
    "batch_order",
)
PROBE_STATUSES = {
    "public path": 200,
    "invalid command": 400,
    "invalid key": 400,
    "future key": 400,
    "no token": 401,
    "invalid token": 401,
    "absent account": 404,
    "absent region": 404,
    "evicted key": 410,
}


def list_check_names(history: History) -> tuple[str, ...]:
    """Returns the checks for which the run must have produced input."""
    setups, names = history.select_events("setup"), list(CHECK_NAMES)
    if any(setup.get("has_archive") for setup in setups):
        names += ARCHIVE_CHECK_NAMES
    if any(setup.get("has_format_4") for setup in setups):
        names += ("wake_rates", *SATURATION_CHECK_NAMES)
    return tuple(names)


def check_history(history: History, checks_conservation: bool = True) -> Report:
    """Runs every check. A check without any comparison fails as `coverage`."""
    report = Report()
    normalize_refusals(history)
    check_liveness(history, report)
    check_probes(history, report)
    check_refusals(history, report)
    check_saturations(history, report)
    check_audits(history, report)
    for event in history.select_events("idle_account"):
        report.check_condition("idle_accounts", event["actual"] == event["expected"], event)
    if checks_conservation:
        check_conservation(history, report)
    for setup in history.select_events("setup"):
        commands_by_key = collect_commands(history, report)
        all_commands = list(commands_by_key.values())
        for region, commands in order_commands(history, commands_by_key, report).items():
            timeline = RegionTimeline(region, commands, setup, report)
            timeline.check_reads(history)
            timeline.check_changes(history)
        check_batches(history, commands_by_key, report)
        carry_checker = CarryChecker(setup, report)
        carry_checker.check_accounts(history, all_commands)
        check_links(history, setup["quantity"], carry_checker.parcels, report)
        check_identities(history, setup["gold"], report)
        check_topology(history, all_commands, setup["gold"], report)
        trade_checker = TradeChecker(setup, all_commands, report)
        trade_checker.check_settled_accounts(history)
        trade_checker.check_atomicity(history)
        if history.select_events("archive"):
            check_archive(history, commands_by_key, report)
    for name in list_check_names(history):
        report.check_condition("coverage", report.comparison_counts[name], name, "has no input")
    return report


def check_liveness(history: History, report: Report) -> None:
    """Checks that no node exited by itself and that no wait timed out."""
    report.check_condition("liveness", history.select_events("finished"), "the run did not finish")
    for event in history.select_events("failure"):
        report.check_condition("liveness", False, event["message"])
    report.statistics.update(f"{event['name']} faults" for event in history.select_events("fault"))
    report.statistics["operator recoveries"] = len(history.select_events("recovery"))


def check_probes(history: History, report: Report) -> None:
    """Checks the status of each probe, and that each error is an RFC 9457 problem document."""
    for event in history.select_events("probe"):
        status, problem = event["status"], event["body"]
        is_valid = status == PROBE_STATUSES[event["name"]]
        if status != 200:
            is_valid &= isinstance(problem, dict) and problem.get("status") == status
            is_valid &= all(name in problem for name in ("type", "title", "code", "detail"))
        report.check_condition("status_codes", is_valid, event)


def check_refusals(history: History, report: Report) -> None:
    """Checks that each command which was not admitted has a retry delay, and an unused key."""
    for event in history.select_events("refusal"):
        problem = event["problem"]
        is_valid = problem["status"] == 429 and problem.get("retry_after_ms", 0) > 0
        report.check_condition("admission", is_valid and event["status"] != 422, event)
