"""Checks audit exports. It shares no code with the runtime and trusts none of its sums.

Usage: check_export.py EXPORT.jsonl...

Several files must be cuts of one world, oldest first. The script prints the last cut's totals as
JSON, or exits with 1 and names the first violation.
"""

import json
import sys
from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

Amounts = Counter[str]
JsonObject = dict[str, Any]
DELIVERY_KEYS = ("sent", "received", "pending")


@dataclass
class Cut:
    """The recomputed totals of one export."""

    epoch: int
    held: Amounts = field(default_factory=Counter)
    escrow: Amounts = field(default_factory=Counter)
    sent: Amounts = field(default_factory=Counter)
    initial: Amounts = field(default_factory=Counter)
    sources: Amounts = field(default_factory=Counter)
    sinks: Amounts = field(default_factory=Counter)
    delivery_totals: dict[str, Amounts] = field(
        default_factory=lambda: {key: Counter() for key in DELIVERY_KEYS}
    )
    cumulative_counters: dict[str, Amounts] = field(default_factory=dict)


def check_condition(condition: bool, message: str) -> None:
    """Exits with 1 and prints `message` unless `condition` holds."""
    if not condition:
        sys.exit(f"violation: {message}")


def parse_amounts(amounts: dict[str, str]) -> Amounts:
    """Converts decimal strings by quantity name."""
    check_condition(
        all(text.isdigit() for text in amounts.values()),
        f"negative amount in {amounts}",
    )
    return Counter({quantity: int(text) for quantity, text in amounts.items()})


def sum_balances(region: JsonObject) -> Amounts:
    """Sums the cells, the accounts and the held units of `region`."""
    total = parse_amounts(region.get("held", {}))
    for quantity, column in region["cells"].items():
        values = list(map(int, column))
        check_condition(
            min(values) >= 0, f"region {region['region']}: negative {quantity} cell"
        )
        total[quantity] += sum(values)
    for balances in region["accounts"].values():
        total += parse_amounts(balances)
    return total


def check_region(cut: Cut, region: JsonObject) -> None:
    """Checks the balance of `region` and adds it to `cut`."""
    name = f"region {region['region']}"
    check_condition(
        region["epoch"] == cut.epoch, f"{name}: epoch differs from {cut.epoch}"
    )
    held = sum_balances(region)
    initial, sources, sinks = (
        parse_amounts(region[key]) for key in ("initial", "sources", "sinks")
    )
    inflow = sum(
        (parse_amounts(link["totals"]) for link in region["inbound"]), initial + sources
    )
    outflow = sum((parse_amounts(link["totals"]) for link in region["outbound"]), sinks)
    deliveries = {
        key: parse_amounts(region.get("deliveries", {}).get(key, {}))
        for key in DELIVERY_KEYS
    }
    inflow += deliveries["received"]
    outflow = outflow + deliveries["sent"]
    for key in ("retired_applied", "retired_sent"):
        cut.cumulative_counters[f"{name} {key}"] = parse_amounts(region.get(key, {}))
    inflow += cut.cumulative_counters[f"{name} retired_applied"]
    outflow += cut.cumulative_counters[f"{name} retired_sent"]
    for key, amounts in deliveries.items():
        cut.delivery_totals[key] += amounts
        if key != "pending":
            cut.cumulative_counters[f"{name} deliveries {key}"] = amounts
    check_condition(
        inflow == held + outflow,
        f"{name}: inflow {inflow}, outflow {outflow}, held {held}",
    )
    cut.held += held
    cut.initial += initial
    cut.sources += sources
    cut.sinks += sinks
    cut.cumulative_counters[f"{name} sources"] = sources
    cut.cumulative_counters[f"{name} sinks"] = sinks
    cut.cumulative_counters[f"{name} tick"] = Counter(tick=region["tick"])


def check_link(cut: Cut, outbound: JsonObject, inbound: JsonObject) -> None:
    """Checks the two ends of one link and adds its escrow to `cut`."""
    name = f"link {inbound['from']}->{outbound['to']}"
    sent, applied = parse_amounts(outbound["totals"]), parse_amounts(inbound["totals"])
    check_condition(
        inbound["sequence"] <= outbound["sequence"],
        f"{name}: the applied sequence is ahead",
    )
    check_condition(applied <= sent, f"{name}: applied {applied} exceeds sent {sent}")
    parcel_escrow = parse_amounts(outbound["parcel_totals"]) - parse_amounts(
        inbound["parcel_totals"]
    )
    lane_escrow = sent - applied - parcel_escrow
    check_condition(
        lane_escrow <= parse_amounts(outbound["bounds"]),
        f"{name}: escrow {lane_escrow} exceeds its bound",
    )
    cut.sent += sent
    cut.escrow += sent - applied
    cut.cumulative_counters[f"{name} sent"] = sent
    cut.cumulative_counters[f"{name} applied"] = applied


def check_export(path: Path) -> Cut:
    """Checks every region and link of the export at `path`, and the world's sum."""
    regions = [
        json.loads(line) for line in path.read_text(encoding="utf-8").splitlines()
    ]
    region_ids = sorted(region["region"] for region in regions)
    check_condition(
        bool(regions) and len(set(region_ids)) == len(regions),
        f"region IDs are {region_ids}",
    )
    cut = Cut(epoch=regions[0]["epoch"])
    outbound, inbound = {}, {}
    for region in regions:
        check_region(cut, region)
        outbound.update(
            {(region["region"], link["to"]): link for link in region["outbound"]}
        )
        inbound.update(
            {(link["from"], region["region"]): link for link in region["inbound"]}
        )
    for region in regions:
        # A border is closed while it is added or retired, and may then lack one end.
        for peer in region.get("closed_borders", []):
            if (peer, region["region"]) not in outbound:
                del outbound[region["region"], peer], inbound[peer, region["region"]]
    check_condition(
        outbound.keys() == inbound.keys(),
        f"links {outbound.keys() ^ inbound.keys()} have one end",
    )
    for key, link in outbound.items():
        check_link(cut, link, inbound[key])
    sent, received, pending = (cut.delivery_totals[key] for key in DELIVERY_KEYS)
    check_condition(
        received <= sent <= received + pending,
        f"deliveries: sent {sent}, received {received}, pending {pending}",
    )
    cut.escrow += sent - received
    check_condition(
        cut.held + cut.escrow + cut.sinks == cut.initial + cut.sources,
        "the world's sum drifted",
    )
    return cut


def main() -> None:
    """Checks each export, and that no cumulative counter decreases from one to the next."""
    if len(sys.argv) < 2:
        print(__doc__, file=sys.stderr)
        sys.exit(2)
    cuts = [check_export(Path(path)) for path in sys.argv[1:]]
    for earlier, later in pairwise(cuts):
        check_condition(
            earlier.epoch < later.epoch, f"epoch {later.epoch} follows {earlier.epoch}"
        )
        check_condition(
            earlier.initial == later.initial,
            f"the initial totals changed at epoch {later.epoch}",
        )
        for name, amounts in earlier.cumulative_counters.items():
            check_condition(
                amounts <= later.cumulative_counters.get(name, amounts),
                f"{name} decreased at epoch {later.epoch}",
            )
    keys = ("held", "escrow", "sent", "initial", "sources", "sinks")
    print(
        json.dumps(
            {
                key: {
                    name: str(total) for name, total in getattr(cuts[-1], key).items()
                }
                for key in keys
            }
        )
    )


if __name__ == "__main__":
    main()
