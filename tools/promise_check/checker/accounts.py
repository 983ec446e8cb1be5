"""Checks that an ID names one account (P8), and that transfers and trades happen once (P9)."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ..history import History, JsonObject
from .commands import Command
from .report import Report


def parse_amounts(amounts: dict[str, str]) -> Counter[str]:
    """Converts decimal strings by quantity name."""
    return Counter({quantity: int(text) for quantity, text in amounts.items()})


def check_identities(history: History, gold: str, report: Report) -> None:
    """Checks competing creations and closed IDs, and that no cut shows an ID twice."""
    for event in history.select_answers("identity"):
        body = event["body"]
        is_valid = (
            event["status"] == 200
            and event["holders"] == [body.get("in_transit_to", body["region"])]
            and body["balances"] == {gold: str(event["balance"])}
        )
        report.check_condition("account_creation", is_valid, event)
    for event in history.select_answers("closed_identity"):
        report.check_condition("account_creation", event["status"] == 404, event)
    for event in history.select_events("export", "restored_export"):
        counts = Counter(account for line in event["regions"] for account in line["accounts"])
        duplicates = [account for account, count in counts.items() if count > 1]
        report.check_condition("unique_accounts", not duplicates, "at", event["start"], duplicates)


@dataclass
class Holdings:
    """The balances and state values of an account."""

    balances: Counter[str] = field(default_factory=Counter)
    values: dict[str, str] = field(default_factory=dict)


@dataclass
class Credit:
    """A transfer to a buyer, or an offer that the buyer accepted."""

    command: Command
    gold: int
    price: int


class TradeChecker:
    """Derives each account's holdings from the acknowledged commands alone."""

    def __init__(self, setup: JsonObject, commands: list[Command], report: Report) -> None:
        self._gold, self._ore = setup["gold"], setup["ore"]
        self._report = report
        self._operations: defaultdict[str, list[tuple[Command, JsonObject]]] = defaultdict(list)
        for command in commands:
            if not command.is_modeled and "outputs" in (command.result or {}):
                for operation in command.operations:
                    self._operations[operation["type"]].append((command, operation))
        for kind in ("transfer", "offer", "accept_offer", "cancel_offer", "close_account"):
            report.statistics[f"{kind} operations"] = len(self._operations[kind])
        self._initial_balances: Counter[str] = Counter()
        self._holdings: defaultdict[str, Holdings] = defaultdict(Holdings)
        self._credits: defaultdict[str, list[Credit]] = defaultdict(list)
        # The time at which each closure was acknowledged.
        self._closed_accounts = {
            close["account"]: command.end for command, close in self._operations["close_account"]
        }
        self._apply_operations()

    def _apply_operations(self) -> None:
        for _, source in self._operations["source"]:
            account, amount = source["to"]["account"], int(source["amount"])
            self._initial_balances[account] += amount
            self._holdings[account].balances[source["quantity"]] += amount
        for _, put in self._operations["put"]:
            self._holdings[put["account"]].values[put["key"]] = put["value"]
        for command, transfer in self._operations["transfer"]:
            # An account closes only while it is empty, so the transfer must have returned.
            if transfer["to_account"] in self._closed_accounts:
                self._report.statistics["returned transfers"] += 1
                is_late = self._closed_accounts[transfer["to_account"]] < command.start
                self._report.statistics["returned transfers that followed the closure"] += is_late
                continue
            sender, receiver = transfer["account"], transfer["to_account"]
            amount = self._move_assets(sender, receiver, transfer["amounts"], transfer["entries"])
            self._credits[receiver].append(Credit(command, amount, 0))
        offers = {(item["account"], item["offer"]): item for _, item in self._operations["offer"]}
        for command, accept in self._operations["accept_offer"]:
            seller, buyer = accept["from_account"], accept["account"]
            offer = offers.pop((seller, accept["offer"]), None)
            self._report.check_condition("trade_outcomes", offer, "no open offer for", command)
            if offer is not None:
                has_terms = all(accept[side] == offer[side] for side in ("give", "take")) and (
                    [(key, entry["value"]) for key, entry in accept["give_entries"].items()]
                    == [
                        (item["key"], self._holdings[seller].values.get(item["key"]))
                        for item in offer["give_entries"]
                    ]
                )
                self._report.check_condition("trade_outcomes", has_terms, "other terms in", command)
                amount = self._move_assets(seller, buyer, offer["give"], offer["give_entries"])
                price = self._move_assets(buyer, seller, offer["take"], [])
                self._credits[buyer].append(Credit(command, amount, price))

    def _move_assets(
        self, sender: str, receiver: str, amounts: dict[str, str], entries: list[JsonObject]
    ) -> int:
        """Returns the number of units moved."""
        source, destination = self._holdings[sender], self._holdings[receiver]
        source.balances.subtract(parse_amounts(amounts))
        destination.balances.update(parse_amounts(amounts))
        for entry in entries:
            destination.values[entry["key"]] = source.values.pop(entry["key"])
        return parse_amounts(amounts).total()

    def check_settled_accounts(self, history: History) -> None:
        """Checks that each account finally has exactly its expected holdings, and no offer."""
        for event in history.select_answers("settled_account"):
            body, expected = event["body"], self._holdings[event["account"]]
            if event["account"] in self._closed_accounts:
                is_valid = event["status"] == 404
            else:
                is_valid = (
                    event["status"] == 200
                    and parse_amounts(body["balances"]) == expected.balances
                    and {key: item["value"] for key, item in body["state"].items()}
                    == expected.values
                    and not (body["offers"] or body.get("made_offers"))
                )
            self._report.check_condition("trade_outcomes", is_valid, event, "expected", expected)

    def check_atomicity(self, history: History) -> None:
        """Checks that no lookup or cut shows one half of a trade."""
        for event in history.select_answers("buyer_lookup"):
            if self._report.check_condition("trade_atomicity", event["status"] == 200, event):
                self._check_buyer(event["account"], event["body"]["balances"], event)
        pairs = history.select_events("traders")
        for event in history.select_events("export", "restored_export"):
            accounts = {
                key: value for line in event["regions"] for key, value in line["accounts"].items()
            }
            for pair in pairs:
                if pair["buyer"] in accounts:
                    paid = self._check_buyer(pair["buyer"], accounts[pair["buyer"]], event)
                    received = int(accounts.get(pair["seller"], {}).get(self._ore, 0))
                    self._report.check_condition(
                        "trade_atomicity", received & ~paid == 0, pair, "got", received, "of", paid
                    )

    def _check_buyer(self, buyer: str, amounts: dict[str, str], event: JsonObject) -> int:
        """Checks the balances that `event` observed. Returns the ore that the buyer has paid."""
        balances, credits = parse_amounts(amounts), self._credits[buyer]
        visible_credits = [
            credit
            for credit in credits
            if (balances[self._gold] & credit.gold and credit.command.start < event["end"])
            # A transfer arrives after its acknowledgement, but an acceptance is local.
            or (credit.price and credit.command.end < event["start"])
        ]
        paid = self._initial_balances[buyer] - balances[self._ore]
        is_valid = (balances[self._gold], paid) == (
            sum(credit.gold for credit in visible_credits),
            sum(credit.price for credit in visible_credits),
        )
        self._report.check_condition(
            "trade_atomicity", is_valid, event["kind"], event["start"], buyer, amounts, credits
        )
        return paid
