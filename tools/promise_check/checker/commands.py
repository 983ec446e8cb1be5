"""Matches the clients' commands with the regions' feeds.

A feed is the cluster's claim of a serial order, and is not trusted: it must hold each answered
command once, agree with real time, and explain every result when `model` replays it.
"""

import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise

from ..history import RETRYABLE_STATUSES, History, JsonObject
from .report import Report


@dataclass
class Command:
    """All attempts with one idempotency key."""

    region: int
    key: str
    operations: list[JsonObject]
    # The start of the first attempt, and the end of the first one with a known outcome.
    start: float = math.inf
    end: float = math.inf
    result: JsonObject | None = None
    # The position in the region's feed.
    sequence: int = 0
    # Whether `model` replays the command.
    is_modeled: bool = True


def normalize_refusals(history: History) -> None:
    """Reduces each refusal's text to its numbers if the run has an upgrade, which may reword it."""
    if not any(event["name"] == "upgrade" for event in history.select_events("fault")):
        return
    for event in history.select_events("command", "feed", "changes"):
        if isinstance(body := event.get("body"), dict):
            for item in [body, *body.get("commands", body).get("entries", [])]:
                for name in item.keys() & {"detail", "refusal"}:
                    item[name] = " ".join(re.findall(r"\d+", item[name]))


def collect_commands(history: History, report: Report) -> dict[str, Command]:
    """Returns the commands by key, and checks that retries return the original result."""
    commands: dict[str, Command] = {}
    for event in history.select_events("command"):
        key, status = event["key"], event["status"]
        command = commands.setdefault(key, Command(event["region"], key, event["operations"]))
        command.is_modeled = event.get("is_modeled", True)
        if "encoding" in event:
            report.statistics[f"results on {event['encoding']} streams"] += 1
        command.start = min(command.start, event["start"])
        report.statistics[f"command attempts with status {status}"] += 1
        if status in RETRYABLE_STATUSES:
            continue
        is_removed = status == 404 and event["body"]["code"] == "region_removed"
        is_expected = status in (200, 409) or (is_removed and not command.is_modeled)
        if not report.check_condition("status_codes", is_expected, event):
            continue
        if command.result is None:
            command.end, command.result = event["end"], event["body"]
        else:
            report.check_condition("retry_results", event["body"] == command.result, event, command)
    for event in history.select_events("key_reuse"):
        if event["status"] not in RETRYABLE_STATUSES:
            report.check_condition("key_reuse", event["status"] == 422, event)
    return commands


def collect_gaps(history: History) -> dict[tuple[int, int], int]:
    """Maps a region and the sequence before a salvage's skipped range to the sequence after it."""
    if not history.has_salvage():
        return {}
    return {
        (event["region"], gap["first_sequence"] - 1): gap["last_sequence"] + 1
        for event in history.select_events("feed", "changes")
        if event.get("status", 200) == 200
        for gap in event["body"].get("commands", event["body"]).get("skipped_ranges", [])
    }


def collect_feeds(history: History, report: Report) -> dict[int, list[JsonObject]]:
    """Returns each region's entries, and checks that they have no gap and never change."""
    feeds: defaultdict[int, dict[int, JsonObject]] = defaultdict(dict)
    for event in history.select_events("feed", "changes"):
        if event.get("status", 200) != 200:
            continue
        for entry in event["body"].get("commands", event["body"])["entries"]:
            known_entry = feeds[event["region"]].setdefault(entry["sequence"], entry)
            report.check_condition("feed", entry == known_entry, entry, "replaced", known_entry)
    gaps = collect_gaps(history)
    for region, feed in feeds.items():
        for earlier, later in pairwise(sorted(feed)):
            evidence = f"region {region}: sequence {later} follows {earlier}"
            is_next = later == gaps.get((region, earlier), earlier + 1)
            report.check_condition("feed", is_next, evidence)
    return {region: [feed[key] for key in sorted(feed)] for region, feed in feeds.items()}


def order_commands(
    history: History, commands: dict[str, Command], report: Report
) -> dict[int, list[Command]]:
    """Returns each region's commands in the order of its feed."""
    ordered_commands: dict[int, list[Command]] = {}
    entry_counts: Counter[str] = Counter()
    for region, entries in collect_feeds(history, report).items():
        ordered_commands[region], latest_start = [], -math.inf
        for entry in entries:
            command = commands.get(entry["key"])
            # An existing cluster may have other clients.
            if command is None or any(item["type"] == "notice" for item in entry["operations"]):
                continue
            entry_counts[command.key] += 1
            command.sequence = entry["sequence"]
            ordered_commands[region].append(command)
            latest_start = max(latest_start, command.start)
            report.check_condition("command_order", latest_start <= command.end, command)
            is_equal = (region, entry["operations"]) == (command.region, command.operations)
            if command.result is not None:
                is_equal &= entry.get("refusal") == command.result.get("detail")
            report.check_condition("feed", is_equal, entry, "differs from", command)
    # The feed of an added region ends with it. Its accounts' balances show each effect.
    regions = history.select_events("setup")[0]["neighbors"]
    for command in (command for command in commands.values() if str(command.region) in regions):
        count = entry_counts[command.key]
        is_valid = count == 1 or (count == 0 and command.result is None)
        report.check_condition("exactly_once", is_valid, count, "feed entries for", command)
    return ordered_commands


def check_batches(history: History, commands: dict[str, Command], report: Report) -> None:
    """Checks that the new commands which a batch has answered are in the feed in its order."""
    for event in history.select_events("batch"):
        for earlier, later in pairwise(commands[key] for key in event["keys"]):
            is_ordered = earlier.sequence < later.sequence
            report.check_condition("batch_order", is_ordered, later, "overtook", earlier)
