"""Compares each account's archived history with the clients' commands and the last cut."""

import math
from collections import Counter, defaultdict

from ..history import History, JsonObject
from .commands import Command
from .report import Report

ARCHIVE_CHECK_NAMES = ("archive_sums", "archive_entries", "archive_order")
# The causes of which each is one operation of a command.
OPERATION_CAUSES = ("move", "source", "sink")

# A command's key, a cause, a quantity and a signed amount.
Effect = tuple[str, str, str, int]


def check_archive(history: History, commands: dict[str, Command], report: Report) -> None:
    """Runs the checks of `ARCHIVE_CHECK_NAMES`."""
    report.statistics["archiver kills"] = len(history.select_events("archiver_kill"))
    contents = history.select_events("archive")[-1]
    # The salvages lose no commit, so they must lose no entry either.
    is_valid = not contents["gaps"] and (len(contents["worlds"]) > 1) == history.has_salvage()
    report.check_condition("archive_entries", is_valid, contents["gaps"], contents["worlds"])
    regions = history.select_events("export")[-1]["regions"]
    balances = {key: value for line in regions for key, value in line["accounts"].items()}
    effects = collect_effects(commands)
    positions: Counter[tuple[int, int, int]] = Counter()
    for event in history.select_events("account_history"):
        account, entries = event["account"], event["entries"]
        report.check_condition("archive_entries", event["status"] == 0, event)
        report.statistics["archived entries"] += len(entries)
        check_sums(account, entries, balances.get(account, {}), report)
        check_effects(account, entries, effects[account], commands, report)
        check_order(account, entries, commands, report)
        stored_entries = (entry for entry in entries if entry["cause"] != "world_ended")
        positions.update(
            (item["world"], item["region"], item["sequence"]) for item in stored_entries
        )
    repeated_positions = [position for position, count in positions.items() if count > 1]
    report.check_condition("archive_entries", not repeated_positions, repeated_positions)


def collect_effects(commands: dict[str, Command]) -> defaultdict[str, Counter[Effect]]:
    """Returns, by account, the effects of the commands that were not refused."""
    effects: defaultdict[str, Counter[Effect]] = defaultdict(Counter)
    for command in commands.values():
        if command.result is not None and "outputs" not in command.result:
            continue
        for operation in command.operations:
            for side, sign in (("from", -1), ("to", 1)):
                if operation["type"] in OPERATION_CAUSES and "account" in operation.get(side, {}):
                    amount = sign * int(operation["amount"])
                    effect = (command.key, operation["type"], operation["quantity"], amount)
                    effects[operation[side]["account"]][effect] += 1
    return effects


def check_sums(
    account: str, entries: list[JsonObject], balances: JsonObject, report: Report
) -> None:
    """Checks that the amounts add up to each entry's balance, and finally to `balances`."""
    sums: Counter[str] = Counter()
    for entry in (entry for entry in entries if entry["quantity"] is not None):
        sums[entry["quantity"]] += int(entry["amount"])
        is_equal = sums[entry["quantity"]] == int(entry["balance"])
        report.check_condition("archive_sums", is_equal, entry)
        sums[entry["quantity"]] = int(entry["balance"])
    is_equal = +sums == +Counter({quantity: int(text) for quantity, text in balances.items()})
    report.check_condition("archive_sums", is_equal, account, "has", balances, "but sums", sums)


def check_effects(
    account: str,
    entries: list[JsonObject],
    possible: Counter[Effect],
    commands: dict[str, Command],
    report: Report,
) -> None:
    """Checks that each effect of an acknowledged command has one entry, and that no other entry
    claims to be of a command."""
    actual = Counter(
        (entry["command_key"], entry["cause"], entry["quantity"], int(entry["amount"]))
        for entry in entries
        if entry["cause"] in OPERATION_CAUSES and entry["command_key"] in commands
    )
    report.check_condition("archive_entries", actual <= possible, account, actual - possible)
    for key, *effect in possible - actual:
        command = commands[key]
        may_be_missing = command.result is None
        report.check_condition("archive_entries", may_be_missing, account, "lacks", effect, command)


def check_order(
    account: str, entries: list[JsonObject], commands: dict[str, Command], report: Report
) -> None:
    """Checks that no command's entry follows that of a command which started after it had ended."""
    latest_start = -math.inf
    for entry in entries:
        if entry["cause"] in OPERATION_CAUSES and (command := commands.get(entry["command_key"])):
            latest_start = max(latest_start, command.start)
            report.check_condition("archive_order", latest_start <= command.end, account, entry)
