"""Checks closed borders, and that an heir's named cells receive a removed region's units once."""

from collections import Counter

from ..history import History, index_export
from .commands import Command
from .report import Report


def check_topology(history: History, commands: list[Command], gold: str, report: Report) -> None:
    """Checks the carries and lookups of the topology client, and the last cut."""
    for event in history.select_events("crossing"):
        expected_code = None if event["is_open"] else "border_closed"
        report.check_condition("closed_borders", event["body"].get("code") == expected_code, event)
    for event in history.select_events("removal_without_destination"):
        is_refused = event["status"] == 409 and "no destination" in event["body"].get("detail", "")
        report.check_condition("inheritance", is_refused, event)
    for event in history.select_events("wake"):
        rate = (event["body"]["tick_hz"], event["body"].get("wake", {}).get("level"))
        report.check_condition("wake_rates", rate == (event["expected_hz"], "occupied"), event)
    credit_counts = Counter(
        command.operations[0]["to"].get("account")
        for command in commands
        if command.operations[0]["type"] == "source" and "outputs" in (command.result or {})
    )
    removals, expected_totals = history.select_answers("inheritance"), Counter[str]()
    report.statistics["removed regions"] = len(removals)
    for event in removals:
        expected_totals[f"region {event['heir']}, cell {event['cell']}"] += event["cell_amount"]
        balance = event["initial_balance"] + credit_counts[event["account"]]
        expected = {"region": event["heir"], "balances": {gold: str(balance)}}
        is_valid = all(event["body"].get(name) == value for name, value in expected.items())
        report.check_condition("inheritance", is_valid, event, "expected", expected)
    if removals and history.select_events("finished"):
        lines = index_export(history.select_events("export")[-1])
        totals = Counter(
            {
                f"region {region}, cell {cell}": int(value)
                for region, line in lines.items()
                for cell, value in enumerate(line["cells"].get(gold, []))
                if int(value)
            }
        )
        is_valid = totals == expected_totals and all(
            event["region"] not in lines for event in removals
        )
        report.check_condition("inheritance", is_valid, totals, "expected", expected_totals)
