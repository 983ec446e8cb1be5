"""The load, and the accounts that its acknowledged commands imply."""

import base64
import random
import threading
import time
from dataclasses import dataclass, field
from typing import Any

from .cluster import CheckError, Cluster, expect_equal, generate_key, wait_until

Operation = dict[str, Any]


@dataclass
class Account:
    """The expected contents of an account, once everything in transit has arrived."""

    id: str
    region: int
    balances: dict[str, int] = field(default_factory=dict)
    state: dict[str, Any] = field(default_factory=dict)
    offers: dict[str, Operation] = field(default_factory=dict)

    def add_amounts(self, amounts: dict[str, str], sign: int) -> None:
        for quantity, amount in amounts.items():
            self.balances[quantity] = self.balances.get(quantity, 0) + sign * int(amount)


@dataclass
class Command:
    region: int
    operation: Operation
    key: str = field(default_factory=generate_key)
    response: tuple[int, Any] | None = None
    response_time: float = 0

    def build_request(self) -> tuple[str, object, str]:
        operation = self.operation
        if operation["type"] == "accept_offer":
            # Releases before 0.4.0 take no terms, and a retry must be unchanged.
            operation = {key: operation[key] for key in operation.keys() - {"give", "take"}}
        return f"/v1/regions/{self.region}/commands", {"operations": [operation]}, self.key


class Player:
    """Sends one command at a time for its two accounts, which trade with each other."""

    def __init__(self, index: int, regions: list[int], has_trades: bool) -> None:
        self.random, self.has_trades = random.Random(index), has_trades
        self.accounts = [Account(str(2 * index + i), self.random.choice(regions)) for i in (0, 1)]
        self.commands: list[Command] = []

    def generate_operation(self, account: Account, destinations: list[int]) -> Operation:
        partner = self.get_partner(account)
        quantity, amount = self.random.choice(["gold", "gems"]), str(self.random.randint(1, 9))
        kinds = ["source", "sink", "put", "put", "carry", "carry"]
        kinds += ["transfer", "offer", "offer", "accept_offer"] * self.has_trades
        kind = self.random.choice(kinds) if account.balances else "source"
        operation: Operation = {"type": kind, "account": account.id}
        if kind == "put":
            value = self.random.randbytes(self.random.choice([0, 9, 9, 20_000]))
            key = self.random.choice(["name", "inventory", "Zoë"])
            return operation | {"key": key, "value": base64.b64encode(value).decode()}
        if kind == "carry":
            return operation | {"to_region": self.random.choice(destinations)}
        if kind == "transfer":
            return operation | {"to_account": partner.id, "amounts": {quantity: amount}}
        if kind == "offer":
            terms = {"give": {quantity: amount}, "take": {"gold": "2"}, "timeout_s": 86_400}
            return operation | terms | {"to_account": partner.id, "offer": str(len(self.commands))}
        if kind == "accept_offer" and account.offers:
            offer = self.random.choice(list(account.offers.values()))
            terms = {key: offer[key] for key in ("offer", "give", "take")}
            return operation | terms | {"from_account": partner.id}
        location = {"from" if kind == "sink" else "to": {"account": account.id}}
        return location | {
            "type": "sink" if kind == "sink" else "source",
            "quantity": quantity,
            "amount": amount if kind == "sink" else str(2**53 + int(amount)),
            "reason": "quest",
        }

    def get_partner(self, account: Account) -> Account:
        return self.accounts[account is self.accounts[0]]

    def record_response(self, command: Command, response: tuple[int, Any]) -> None:
        command.response, command.response_time = response, time.monotonic()
        status, body = response
        if status == 409 or body.get("code") == "offer_terms_missing":
            return
        expect_equal(f"the status of {command}", status, 200)
        operation = command.operation
        account_id = (operation.get("to") or operation.get("from") or operation)["account"]
        account = self.accounts[int(account_id) % 2]
        partner = self.get_partner(account)
        match operation["type"]:
            case "source" | "sink" as kind:
                amounts = {operation["quantity"]: operation["amount"]}
                account.add_amounts(amounts, 1 if kind == "source" else -1)
            case "put":
                version = body["outputs"][0]["version"]
                account.state[operation["key"]] = {"value": operation["value"], "version": version}
            case "carry":
                account.region = operation["to_region"]
            case "transfer":
                account.add_amounts(operation["amounts"], -1)
                partner.add_amounts(operation["amounts"], 1)
            case "offer":
                account.add_amounts(operation["give"], -1)
                partner.offers[operation["offer"]] = operation
            case "accept_offer":
                del account.offers[operation["offer"]]
                account.add_amounts(operation["give"], 1)
                account.add_amounts(operation["take"], -1)
                partner.add_amounts(operation["take"], 1)

    def send_commands(
        self, cluster: Cluster, destinations: dict[int, list[int]], stop_event: threading.Event
    ) -> None:
        """Runs against the earlier release. The last command may stay without a response."""
        while not stop_event.is_set():
            if not self.commands or self.commands[-1].response:
                account = min(self.random.sample(self.accounts, 2), key=lambda a: bool(a.balances))
                # Release 0.1.0 creates a second account for a credit to one that is in transit.
                path = f"/v1/regions/{account.region}/accounts/{account.id}"
                if account.balances and (cluster.try_request(path) or [0])[0] != 200:
                    continue
                operation = self.generate_operation(account, destinations[account.region])
                self.commands.append(Command(account.region, operation))
            if response := cluster.try_request(*self.commands[-1].build_request()):
                self.record_response(self.commands[-1], response)

    def repeat_commands(self, cluster: Cluster, before_time: float) -> None:
        """Checks that each command that was answered `before_time` gets that answer again."""
        for command in self.commands:
            if command.response and command.response_time < before_time:
                status, body = cluster.send_request(*command.build_request())
                expect_equal(
                    f"the retry of {command.operation!s:.300} at region {command.region}",
                    summarize_response(status, body),
                    summarize_response(*command.response),
                )

    def finish_last_command(self, cluster: Cluster) -> None:
        if not (command := self.commands[-1]).response:
            self.record_response(command, cluster.send_request(*command.build_request()))

    def check_accounts(self, cluster: Cluster) -> None:
        for account in self.accounts:
            wait_until("the account matches", lambda: self.check_account(cluster, account))  # noqa: B023

    def check_account(self, cluster: Cluster, account: Account) -> bool:
        body = cluster.read_resource(f"/v1/accounts/{account.id}")
        expected = {
            "region": account.region,
            "balances": {name: str(amount) for name, amount in account.balances.items() if amount},
            "state": account.state,
            "offers": {id: [offer["give"], offer["take"]] for id, offer in account.offers.items()},
            "made_offers": sorted(self.get_partner(account).offers),
        }
        actual = body | {
            "offers": {o["offer"]: [o["give"], o["take"]] for o in body.get("offers", [])},
            "made_offers": sorted(offer["offer"] for offer in body.get("made_offers", [])),
        }
        for name, value in expected.items():
            expect_equal(f"{name} of account {account.id}", actual.get(name), value)
        if body.get("in_transit"):
            raise CheckError(f"account {account.id} is still in transit")
        return True


def summarize_response(status: int, body: dict[str, Any]) -> list[object]:
    """Omits the wording of a refusal, which may differ between releases."""
    return [status, *(body.get(name) for name in ("code", "sequence", "tick", "outputs"))]
