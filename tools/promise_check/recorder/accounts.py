"""Clients that create, trade between, teleport and close accounts.

Invariant: they use their own two quantities and no cell, so that the model of a region can
ignore their commands.
"""

import base64
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..history import JsonObject
from .clients import Workload, select_retryable_response
from .session import Response, Session, generate_key, retry_request, wait_until

STEP_COUNT = 8
# Step `index` moves 4**index units, so a balance shows how often each step took effect.
INITIAL_BALANCE = 4**STEP_COUNT - 1


def run_concurrently(*functions: Callable[[], object]) -> None:
    """Runs each function on its own thread, and raises the first error."""
    with ThreadPoolExecutor(len(functions)) as executor:
        for future in [executor.submit(function) for function in functions]:
            future.result()


def encode_item(seller: str, index: int) -> str:
    """Returns the Base64 value of the entry that `seller` sends in trade number `index`."""
    return base64.b64encode(f"{seller} {index}".encode()).decode()


def build_sending(seller: str, to_account: str, index: int, fields: JsonObject) -> list[JsonObject]:
    """Returns the operations that create entry number `index`, and then send what `fields` name."""
    value = encode_item(seller, index)
    put = {"type": "put", "account": seller, "key": f"item-{index}", "value": value}
    return [put, {"account": seller, "to_account": to_account, **fields}]


class AccountClient:
    """Sends commands to the region that holds their account."""

    def __init__(self, session: Session, workload: Workload, rng: random.Random) -> None:
        self._session = session
        self._workload = workload
        self._rng = rng
        self._regions: dict[str, int] = {}

    def _choose_region(self) -> int:
        return self._rng.choice(list(self._workload.neighbors))

    def _credit_account(self, region: int, account: str, quantity: str, amount: int) -> Response:
        source = self._workload.build_operation("source", amount, credit={"account": account})
        operations = [source | {"quantity": quantity}]
        response = self._session.execute_command(region, operations, is_modeled=False)
        if response.status == 200:
            self._regions[account] = region
        return response

    def _execute_on_account(self, account: str, *operations: JsonObject) -> Response:
        """Follows `to_region` with new keys, until another result arrives."""
        command = [{"type": "require_account", "account": account}, *operations]
        responses: list[Response] = []

        def try_command() -> bool:
            region = self._regions[account]
            responses.append(self._session.execute_command(region, command, is_modeled=False))
            if responses[-1].body.get("code") not in ("account_moved", "region_removed"):
                return True
            self._regions[account] = responses[-1].body["to_region"]
            return False

        wait_until(try_command, f"a command to find account {account}", 0.005)
        return responses[-1]

    def _carry_account(self, account: str, region: int) -> Response:
        carry = {"type": "carry", "account": account, "to_region": region}
        response = self._execute_on_account(account, carry)
        if response.status == 200:
            self._regions[account] = region
        return response

    def _look_up_account(self, kind: str, account: str, **fields: object) -> Response:
        path = f"/v1/accounts/{account}"
        return retry_request(
            partial(self._session.record_read, kind, path, account=account, **fields)
        )


class CreatingClient(AccountClient):
    """Lets regions compete for one account ID."""

    def run_step(self) -> None:
        """Creates an account, carries it and credits it elsewhere. Closes it and repeats."""
        account, gold = self._workload.allocate_account(), self._workload.gold
        for _ in range(2):
            amount = self._rng.randint(1, 10**6)
            holders = self._race_credits(account, amount, list(self._workload.neighbors))
            self._look_up_account("identity", account, holders=holders, balance=amount)
            if len(holders) != 1:
                return
            destination = self._rng.choice(self._workload.neighbors[holders[0]])
            if self._carry_account(account, destination).status == 200:
                holders = [destination]
            other_regions = [region for region in self._workload.neighbors if region != holders[0]]
            holders += self._race_credits(account, amount, other_regions)
            self._look_up_account("identity", account, holders=holders, balance=amount)
            if not self._session.has_trades:
                return
            sink = self._workload.build_operation("sink", amount, debit={"account": account})
            close = {"type": "close_account", "account": account}
            self._execute_on_account(account, sink | {"quantity": gold}, close)
            self._look_up_account("closed_identity", account)

    def _race_credits(self, account: str, amount: int, candidates: list[int]) -> list[int]:
        """Credits `account` in up to three of `candidates`. Returns those that accepted it."""
        holders = []

        def credit_account(region: int) -> None:
            if self._credit_account(region, account, self._workload.gold, amount).status == 200:
                holders.append(region)

        regions = self._rng.sample(candidates, min(3, len(candidates)))
        run_concurrently(*(partial(credit_account, region) for region in regions))
        return holders


class TradingClient(AccountClient):
    """Sends gold and state entries from a seller to a buyer, who pays with ore."""

    def run_step(self) -> None:
        """Runs `STEP_COUNT` transfers and offers between two new accounts, while both move."""
        workload = self._workload
        seller, buyer = workload.allocate_account(), workload.allocate_account()
        self._credit_account(self._choose_region(), seller, workload.gold, INITIAL_BALANCE)
        self._credit_account(self._choose_region(), buyer, workload.ore, INITIAL_BALANCE)
        workload.trading_accounts += [seller, buyer]
        self._session.history.append_event("traders", seller=seller, buyer=buyer)
        done_event = threading.Event()

        def run_trades() -> None:
            actions = (self._send_transfer, self._race_offer, self._race_closing)
            try:
                for index in range(STEP_COUNT):
                    self._rng.choices(actions, weights=(2, 5, 2))[0](seller, buyer, index)
                    self._look_up_account("buyer_lookup", buyer)
            finally:
                done_event.set()

        def move_account(account: str) -> None:
            while not done_event.wait(self._rng.uniform(0, 0.4)):
                regions = [*workload.neighbors, *workload.added_regions * 3]
                self._carry_account(account, self._rng.choice(regions))

        run_concurrently(run_trades, partial(move_account, seller), partial(move_account, buyer))

    def _build_transfer(self, index: int) -> JsonObject:
        amounts, entries = {self._workload.gold: str(4**index)}, [{"key": f"item-{index}"}]
        return {"type": "transfer", "amounts": amounts, "entries": entries}

    def _send_assets(self, seller: str, to_account: str, index: int, **fields: object) -> None:
        self._execute_on_account(seller, *build_sending(seller, to_account, index, fields))

    def _send_transfer(self, seller: str, buyer: str, index: int) -> None:
        self._send_assets(seller, buyer, index, **self._build_transfer(index))

    def _race_closing(self, seller: str, _buyer: str, index: int) -> None:
        """Closes an empty account while a transfer or an offer is on its way, or just before."""
        account, region = self._workload.allocate_account(), self._choose_region()
        put = {"type": "put", "account": account, "key": "name", "value": ""}
        self._session.execute_command(region, [put], is_modeled=False)
        self._regions[account] = region
        self._workload.trading_accounts.append(account)
        # Only a region that an account has moved to is not asked to confirm the registry's entry.
        self._carry_account(account, self._choose_region())
        self._execute_on_account(account)
        fields = self._build_transfer(index)
        if self._rng.random() < 0.3:
            terms = {"give": fields["amounts"], "take": {}, "timeout_s": 1}
            fields = {"type": "offer", "offer": str(index), **terms}
        close = {"type": "close_account", "account": account}
        if self._rng.random() < 0.3:
            self._execute_on_account(account, close)
            self._send_assets(seller, account, index, **fields)
            return
        # On one stream, both reach their regions at nearly the same time.
        sending = build_sending(seller, account, index, fields)
        commands = [
            {
                "region": self._regions[owner],
                "key": generate_key(),
                "operations": [{"type": "require_account", "account": owner}, *operations],
                "is_modeled": False,
            }
            for owner, operations in ((seller, sending), (account, [close]))
        ]
        retry_request(lambda: select_retryable_response(self._session.send_stream(commands)))

    def _race_offer(self, seller: str, buyer: str, index: int) -> None:
        """Makes an offer whose acceptances compete with its cancellation or its expiry."""
        offer, timeout_s = str(index), self._rng.choice((1, 600, 600))
        terms = {
            "give": {self._workload.gold: str(4**index)},
            "give_entries": [{"key": f"item-{index}"}],
            "take": {self._workload.ore: str(4**index)},
        }
        self._send_assets(
            seller, buyer, index, type="offer", offer=offer, timeout_s=timeout_s, **terms
        )
        accept: JsonObject = {"type": "accept_offer", "account": buyer, "from_account": seller}
        entries = {f"item-{index}": {"value": encode_item(seller, index)}}
        accept |= {"offer": offer, **terms, "give_entries": entries}
        other_entries = {key: {"value": ""} for key in entries}
        changes: list[JsonObject] = [{"give": {}}, {"take": {}}, {"give_entries": other_entries}]
        other_terms = accept | self._rng.choice(changes)
        cancel = {"type": "cancel_offer", "account": seller, "offer": offer}
        if timeout_s == 1:
            time.sleep(self._rng.uniform(0.8, 1.1))
        operations = [accept, accept, other_terms, *([] if timeout_s == 1 else [cancel])]
        run_concurrently(*(partial(self._execute_later, item) for item in operations))

    def _execute_later(self, operation: JsonObject) -> None:
        time.sleep(self._rng.uniform(0, 0.15))
        self._execute_on_account(operation["account"], operation)

    def read_settled_accounts(self) -> None:
        """Records the final state of every account that has traded."""
        for account in self._workload.trading_accounts:
            self._look_up_account("settled_account", account)
