"""Checks exported cuts and the results of `zinc-flux audit`."""

import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from pathlib import Path

from ..history import History, JsonObject, index_export
from .accounts import parse_amounts
from .carries import Link
from .report import Report

EXPORT_CHECKER = Path(__file__).parents[3] / "crates/zinc-flux-cli/tests/check_export.py"


def check_conservation(history: History, report: Report) -> None:
    """Runs the export checker, which recomputes every sum and escrow bound, on all cuts."""
    exports = history.select_events("export")
    report.statistics["exports"] = len(exports)
    run_export_checker(continue_epochs(history, exports), report)
    for event in history.select_events("restored_export"):
        run_export_checker([event], report)


def continue_epochs(history: History, exports: list[JsonObject]) -> list[JsonObject]:
    """Returns `exports` with the epochs of each successor, which start at 1, after its parent's."""
    results, offset = exports[:1], 0
    for earlier, later in pairwise(exports):
        earlier_epoch, later_epoch = (event["regions"][0]["epoch"] for event in (earlier, later))
        if later_epoch <= earlier_epoch and history.has_salvage(earlier["start"], later["end"]):
            offset += earlier_epoch
        results.append(
            {"regions": [line | {"epoch": line["epoch"] + offset} for line in later["regions"]]}
        )
    return results


def run_export_checker(exports: list[JsonObject], report: Report) -> None:
    """Checks `exports`, which are successive cuts of one world."""
    with tempfile.TemporaryDirectory() as directory:
        paths = []
        for index, event in enumerate(exports):
            paths.append(Path(directory, f"{index}.jsonl"))
            paths[-1].write_text("\n".join(map(json.dumps, event["regions"])), encoding="utf-8")
        process = subprocess.run(
            [sys.executable, EXPORT_CHECKER, *paths], capture_output=True, text=True, check=False
        )
    report.check_condition("conservation", process.returncode == 0, process.stderr)


def check_links(
    history: History, quantity: str, parcels: dict[Link, list[tuple[int, int]]], report: Report
) -> None:
    """Checks that both ends of a link, in every cut, hold a prefix of one sequence of sends."""
    observations: defaultdict[Link, list[JsonObject]] = defaultdict(list)
    for event in history.select_events("export"):
        for line in event["regions"]:
            for outbound in line["outbound"]:
                # The export checker decides whether a link may lack its other end.
                inbound_links = index_export(event).get(outbound["to"], {}).get("inbound", [])
                ends = [link for link in inbound_links if link["from"] == line["region"]]
                inbound = ends[0] if ends else outbound
                observations[line["region"], outbound["to"]] += [outbound, inbound]
                escrow = parse_totals(outbound) - parse_totals(inbound)
                report.statistics["links at their escrow bound"] += any(
                    escrow[name] == int(bound) for name, bound in outbound["bounds"].items()
                )
    for link, ends in observations.items():
        for earlier, later in pairwise(sorted(ends, key=lambda end: end["sequence"])):
            if earlier["sequence"] == later["sequence"]:
                is_prefix = parse_totals(earlier) == parse_totals(later)
            else:
                is_prefix = parse_totals(earlier) <= parse_totals(later)
            report.check_condition("link_prefixes", is_prefix, link, earlier, later)
        prefix_sums = {0, *accumulate(balance for _, balance in sorted(parcels.get(link, [])))}
        for end in ends:
            total = int(end["totals"].get(quantity, 0))
            report.check_condition("parcel_prefixes", total in prefix_sums, link, end)


def parse_totals(link: JsonObject) -> Counter[str]:
    """Returns the cumulative totals at one end of a link."""
    return parse_amounts(link["totals"])


def check_audits(history: History, report: Report) -> None:
    """Checks that each audit is balanced with exit code 0, or incomplete with exit code 3."""
    latest_epoch, latest_start = 0, 0.0
    for event in history.select_events("cli", "http_audit"):
        if event["kind"] == "http_audit":
            audit = event["body"]
            if audit["verdict"] == "incomplete":
                continue
        elif event["arguments"][0] == "audit":
            report.statistics[f"audits with exit code {event['status']}"] += 1
            if event["status"] == 3 or not report.check_condition(
                "audits", event["status"] == 0, event
            ):
                continue
            audit = json.loads(event["body"])
        else:
            continue
        is_balanced = audit["verdict"] == "balanced" and not audit["missing_regions"]
        is_exact = all(totals["drift"] == "0" for totals in audit["quantities"].values())
        is_later = audit["epoch"] > latest_epoch or history.has_salvage(latest_start, event["end"])
        is_valid = is_balanced and is_exact and is_later
        report.check_condition("audits", is_valid, event)
        latest_epoch, latest_start = audit["epoch"], event["start"]
