"""Clients that send commands and reads.

Invariant: they use a new quantity, new accounts and a new state key. No physics and no other
client changes those, so that the checker can predict every value.
"""

import base64
import itertools
import random
import threading
import time
from functools import partial

from ..history import RETRYABLE_STATUSES, JsonObject
from .session import (
    Response,
    Session,
    generate_consecutive_keys,
    generate_key,
    retry_request,
    wait_until,
)

MAX_PIPELINE_LENGTH = 40
STREAMED_READ_FRACTION = 0.5
# The feed must retain every command until the run has read it.
PIPELINE_INTERVAL_S = 0.5


class Workload:
    """The names that one run uses."""

    def __init__(self, run_id: int, neighbors: dict[int, list[int]], shared_count: int) -> None:
        # Also the key of the application state.
        self.quantity = f"check-{run_id:010x}"
        self.gold, self.ore = f"{self.quantity}-gold", f"{self.quantity}-ore"
        # The regions in use, each with its neighbors among them.
        self.neighbors = neighbors
        self._account_ids = itertools.count(run_id << 24)
        # The accounts of each region that are never carried.
        self.shared_accounts = {
            region: [self.allocate_account() for _ in range(shared_count)] for region in neighbors
        }
        self.trading_accounts: list[str] = []
        # The region that the run has added last. It may have been removed.
        self.added_regions: list[int] = []

    def allocate_account(self) -> str:
        """Returns an unused account ID."""
        return str(next(self._account_ids))

    def describe_names(self) -> JsonObject:
        """Returns the fields of the `setup` event."""
        names = {name: getattr(self, name) for name in ("quantity", "gold", "ore", "neighbors")}
        return names | {"shared_accounts": list(itertools.chain(*self.shared_accounts.values()))}

    def build_operation(self, kind: str, amount: int, **locations: JsonObject) -> JsonObject:
        """Returns a move, source or sink between the locations `debit` and `credit`."""
        fields = {"debit": "from", "credit": "to"}
        operation = {"type": kind, "quantity": self.quantity, "amount": str(amount)}
        reason = {} if kind == "move" else {"reason": "promise_check"}
        return operation | reason | {fields[name]: value for name, value in locations.items()}

    def build_put(self, rng: random.Random, **fields: object) -> JsonObject:
        """Returns a write of a random value to the application state."""
        value = base64.b64encode(rng.randbytes(8)).decode()
        return {"type": "put", "key": self.quantity, "value": value, **fields}


class ContendingClient:
    """Competes with other clients for each region's cell 0, shared accounts and state entry."""

    def __init__(self, session: Session, workload: Workload, rng: random.Random) -> None:
        self._session = session
        self._workload = workload
        self._rng = rng
        self._versions = dict.fromkeys(workload.neighbors, 0)
        self._completed_commands: list[JsonObject] = []

    def run_step(self) -> None:
        """Sends a read, a command, another read and sometimes an earlier command."""
        regions = list(self._workload.neighbors)
        region = self._rng.choice(regions[: self._rng.choice((1, len(regions)))])
        self._read_region(region)
        self._execute_command(region)
        self._read_region(region)
        if self._rng.random() < 0.3:
            self._session.send_command(self._rng.choice(self._completed_commands[-200:]))
        if self._rng.random() < 0.05:
            self._reuse_key(self._rng.choice(self._completed_commands[-200:]))
        if len(self._completed_commands) == 1:
            # On a slow machine, the random attempts are few and may all time out.
            retry_request(partial(self._reuse_key, self._completed_commands[0]))

    def _reuse_key(self, command: JsonObject) -> Response:
        operation = self._workload.build_operation("source", 10**9, credit={"cell": 0})
        return self._session.send_command(command | {"operations": [operation]}, "key_reuse")

    def _read_region(self, region: int) -> None:
        quantity = self._workload.quantity
        account = self._rng.choice(self._workload.shared_accounts[region])
        location, path = self._rng.choice(
            (
                (account, f"accounts/{account}"),
                ("cell", f"cells?quantities={quantity}&cell_count=1"),
                ("state", f"state?key={quantity}"),
            )
        )
        fields = {"region": region, "location": location}
        if location != "cell" and self._rng.random() < STREAMED_READ_FRACTION:
            target = {"key": quantity} if location == "state" else {"account": account}
            read = {"region": region, **target}
            status, body = self._session.record_streamed_read("read", read, **fields)
        else:
            path = f"/v1/regions/{region}/{path}"
            status, body = self._session.record_read("read", path, **fields)
        if location == "state" and status in (200, 404):
            self._versions[region] = body.get("version", 0)

    def _execute_command(self, region: int) -> None:
        operations = [self._generate_operation(region) for _ in range(self._rng.randint(1, 3))]
        command = {"region": region, "key": generate_key(), "operations": operations}
        send = partial(self._session.send_command, command)
        batch = [command, *self._completed_commands[-2:], command]
        duplicates = [
            threading.Thread(target=send_duplicate)
            for send_duplicate in (
                send,
                partial(self._session.send_batch, batch),
                partial(self._session.send_stream, batch),
            )
            if self._rng.random() < 0.15
        ]
        for duplicate in duplicates:
            duplicate.start()
        retry_request(send)
        for duplicate in duplicates:
            duplicate.join()
        self._completed_commands.append(command)

    def _generate_operation(self, region: int) -> JsonObject:
        workload, rng = self._workload, self._rng
        locations: list[JsonObject] = [{"account": key} for key in workload.shared_accounts[region]]
        debit, credit = rng.sample([{"cell": 0}, *locations], 2)
        amount = rng.randint(1, 1000)
        precondition = rng.choice(({}, {"expected_version": self._versions[region]}))
        operations = (
            workload.build_operation("source", amount, credit=credit),
            workload.build_operation("sink", amount, debit=debit),
            workload.build_operation("move", amount, debit=debit, credit=credit),
            workload.build_put(rng, **precondition),
            {"type": rng.choice(("get", "delete")), "key": workload.quantity, **precondition},
        )
        return rng.choices(operations, weights=(2, 3, 3, 2, 1))[0]


class PipeliningClient(ContendingClient):
    """Sends commands with consecutive keys together, so that a region stores them as runs."""

    def _execute_command(self, region: int) -> None:
        """A refusal, an output, a tick or every 32nd key ends a run."""
        source = partial(self._workload.build_operation, "source", credit={"cell": 0})
        keys = generate_consecutive_keys(self._rng.randint(2, MAX_PIPELINE_LENGTH))
        commands: list[JsonObject] = []
        for key in keys:
            is_plain = self._rng.random() < 0.85
            operation = (
                source(self._rng.randint(1, 50)) if is_plain else self._generate_operation(region)
            )
            commands.append({"region": region, "key": key, "operations": [operation]})
        # A key that is left out and sent later lies in the block of a run, but not in the run.
        late_command = self._rng.choice(commands)
        self._session.send_stream([command for command in commands if command is not late_command])
        retry_request(lambda: select_retryable_response(self._session.send_stream(commands)))
        self._completed_commands += commands
        earlier_commands = self._rng.choices(self._completed_commands[-1000:], k=5)
        self._session.send_stream(earlier_commands)
        self._reuse_key(self._rng.choice(commands))
        time.sleep(PIPELINE_INTERVAL_S)


class BatchingClient(ContendingClient):
    """Sends new commands together, of which some wait for a lookup in the registry."""

    def run_step(self) -> None:
        """Sends them as a batch, which is ordered, or on a stream, which is not."""
        session, region = self._session, self._rng.choice(list(self._workload.neighbors))
        commands = [self._generate_command(region) for _ in range(self._rng.randint(2, 30))]
        if self._rng.random() < 0.5:
            results = zip(commands, session.send_batch(commands), strict=True)
            keys = [command["key"] for command, result in results if result.status in (200, 409)]
            session.history.append_event("batch", keys=keys)
        retry_request(lambda: select_retryable_response(session.send_stream(commands)))
        time.sleep(PIPELINE_INTERVAL_S)

    def _generate_command(self, region: int) -> JsonObject:
        command, workload = {"region": region, "key": generate_key()}, self._workload
        if self._rng.random() < 0.85:
            return command | {"operations": [self._generate_operation(region)]}
        # The account is in this region, in another one, in transit or absent.
        accounts = [workload.allocate_account(), *workload.trading_accounts[-10:]]
        operation = {"type": "require_account", "account": self._rng.choice(accounts)}
        return command | {"operations": [operation], "is_modeled": False}


def select_retryable_response(responses: list[Response]) -> Response:
    """Returns one of `responses`, which is retryable if any is."""
    return max(responses, key=lambda response: response.status in RETRYABLE_STATUSES)


class CarryingClient:
    """Carries two accounts, which no other client uses, from region to region."""

    def __init__(self, session: Session, workload: Workload, rng: random.Random) -> None:
        self._session = session
        self._workload = workload
        self._rng = rng
        self._accounts = [workload.allocate_account(), workload.allocate_account()]
        self._region = self._choose_first_region()
        for account in self._accounts:
            # Above 2^53, so that a conversion to floating point changes the balance.
            source = workload.build_operation("source", 2**55 + 1, credit={"account": account})
            session.execute_command(self._region, [source])

    def _choose_first_region(self) -> int:
        return self._rng.choice(list(self._workload.neighbors))

    def run_step(self) -> None:
        """Carries every account over one link, and reads them in the reverse order."""
        origin = self._region
        destination = self._rng.choice(self._workload.neighbors[origin])
        for account in self._accounts:
            locations: list[JsonObject] = [{"cell": 0}, {"account": account}]
            debit, credit = self._rng.sample(locations, 2)
            amount = self._rng.randint(1, 300)
            move = self._workload.build_operation("move", amount, debit=debit, credit=credit)
            put = self._workload.build_put(self._rng, account=account)
            self._execute_on_account(origin, account, move, put)
        for account in self._accounts:
            carry = {"type": "carry", "account": account, "to_region": destination}
            self._execute_on_account(origin, account, carry)
        last_account = self._accounts[-1]
        hint = self._rng.choice(("", f"?region_hint={origin}", f"?region_hint={destination}"))
        path = f"/v1/accounts/{last_account}{hint}"
        self._session.record_read("lookup", path, account=last_account)
        for account in reversed(self._accounts):
            is_resident = partial(self._read_account, destination, account)
            wait_until(is_resident, f"account {account} to arrive in region {destination}")
        self._read_account(origin, last_account)
        self._execute_on_account(origin, last_account)
        self._region = destination

    def _execute_on_account(self, region: int, account: str, *operations: JsonObject) -> Response:
        precondition = {"type": "require_account", "account": account}
        return self._session.execute_command(region, [precondition, *operations])

    def _read_account(self, region: int, account: str) -> bool:
        path = f"/v1/regions/{region}/accounts/{account}"
        response = self._session.record_read("carried_read", path, region=region, account=account)
        return response.status == 200


class TouringClient(CarryingClient):
    """Carries one account around a cycle, faster than its parcels are acknowledged.

    The regions then still hold earlier parcels of the account, which a lookup must not return.
    """

    def _choose_first_region(self) -> int:
        """Returns region 0, which in world.toml is fast, and so logs acknowledgements late."""
        return 0

    def run_step(self) -> None:
        """Runs several laps, and looks the account up after each acknowledged carry."""
        neighbors, first, account = self._workload.neighbors, self._region, self._accounts[0]
        second = self._rng.choice(neighbors[first])
        common_neighbors = [region for region in neighbors[second] if region in neighbors[first]]
        route = [second, *self._rng.sample(common_neighbors, min(1, len(common_neighbors))), first]
        for destination in route * 4:
            description = f"account {account} to arrive in region {self._region}"
            wait_until(partial(self._try_carry, account, destination), description, 0.002)
            self._region = destination
            hints = ["", *(f"?region_hint={region}" for region in [*route, destination])]
            path = f"/v1/accounts/{account}{self._rng.choice(hints)}"
            self._session.record_read("lookup", path, account=account)

    def _try_carry(self, account: str, destination: int) -> bool:
        put = self._workload.build_put(self._rng, account=account)
        carry = {"type": "carry", "account": account, "to_region": destination}
        return self._execute_on_account(self._region, account, put, carry).status == 200
