"""Saturates one region with distinct commands, beside a bystander with another token (P12).

Invariant: it runs after the last recorded cut and feed page, and on accounts of its own, because
its commands are too many to record. Only their counts enter the history.
"""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..history import RETRYABLE_STATUSES, JsonObject
from .accounts import run_concurrently
from .binary_encoding import encode_command
from .clients import Workload
from .command_stream import BINARY
from .local_cluster import LocalCluster
from .session import (
    REQUEST_TIMEOUT_S,
    Response,
    Session,
    generate_key,
    retry_request,
    wait_until,
)
from .topology import require_success

STREAM_COUNT = 3
# A burst takes about five times the minimum credit.
BLOCKS_PER_BURST = 48
# The commands of a block have consecutive keys. Its last one is a transfer, which needs a lookup.
BLOCK_LENGTH = 256
SOURCES_PER_COMMAND = 24
FLOOD_DURATION_S = 4
TICK_HZ = 60
INITIAL_BALANCE = 10**9
# The offset of the last byte of the key in a binary message.
KEY_END_OFFSET = 23


class Saturation:
    """One flood, and what its sender and a bystander observe."""

    def __init__(self, session: Session, workload: Workload, token: str) -> None:
        self._session = session
        self._quantity = workload.gold
        self._bystander_headers = {"Authorization": f"Bearer {token}"}
        self._region, self._other_region = random.sample(list(workload.neighbors), 2)
        self._sink, self._payer, self._payee = (workload.allocate_account() for _ in range(3))
        # The flood's commands by operation type, and then by outcome.
        self._counts = {"source": Counter[str](), "transfer": Counter[str]()}
        self._lock = threading.Lock()
        self._stop_event = threading.Event()
        self._observations: list[JsonObject] = []

    def record_flood(self, cluster: LocalCluster | None) -> None:
        """Records a `saturation` event. With a `cluster`, it kills the region's leader midway."""
        self._session.retry_cli("region", "set-rate", self._region, TICK_HZ)
        for region, account in self._list_accounts():
            self._execute_command(region, self._build_source(account, INITIAL_BALANCE))
        start, leader = time.monotonic(), self._find_leader()
        with ThreadPoolExecutor(1) as executor:
            bystander = executor.submit(self._observe_regions)
            try:
                run_concurrently(
                    *[partial(self._send_bursts, start + FLOOD_DURATION_S)] * STREAM_COUNT,
                    *([partial(restart_node, cluster, leader)] if cluster else []),
                )
            finally:
                self._stop_event.set()
            bystander.result()
        flood_end = time.monotonic()
        self._execute_command(self._region, {"type": "require_account", "account": self._sink})
        recovery_s = time.monotonic() - flood_end
        self._session.history.append_event(
            "saturation",
            start=start,
            has_fault=cluster is not None,
            has_new_leader=self._find_leader() != leader,
            tick_hz=TICK_HZ,
            sources_per_command=SOURCES_PER_COMMAND,
            counts=self._counts,
            observations=self._observations,
            recovery_s=recovery_s,
            changes=self._read_settled_changes(),
        )

    def _list_accounts(self) -> list[tuple[int, str]]:
        region = self._region
        return [(region, self._sink), (region, self._payer), (self._other_region, self._payee)]

    def _build_source(self, account: str, amount: int) -> JsonObject:
        fields = {"quantity": self._quantity, "amount": str(amount), "reason": "flood"}
        return {"type": "source", "to": {"account": account}, **fields}

    def _send_command(self, region: int, operation: JsonObject, **headers: str) -> Response:
        path = f"/v1/regions/{region}/commands"
        return self._session.send_request(path, {"operations": [operation]}, headers)

    def _execute_command(self, region: int, operation: JsonObject) -> None:
        key = {"Idempotency-Key": generate_key()}
        require_success(retry_request(partial(self._send_command, region, operation, **key)), key)

    def _find_leader(self) -> int | None:
        regions = retry_request(partial(self._session.send_request, "/v1/regions")).body["regions"]
        leader: int | None = next(item for item in regions if item["id"] == self._region)["leader"]
        return leader

    def _encode_block(self) -> bytes:
        transfer = {"type": "transfer", "account": self._payer, "to_account": self._payee}
        command = {"region": self._region, "key": generate_key()}
        sources = [self._build_source(self._sink, 1)] * SOURCES_PER_COMMAND
        messages = [encode_command(command | {"operations": sources})] * (BLOCK_LENGTH - 1)
        operations = [transfer | {"amounts": {self._quantity: "1"}}]
        messages.append(encode_command(command | {"operations": operations}))
        return b"".join(
            message[:KEY_END_OFFSET] + bytes([index]) + message[KEY_END_OFFSET + 1 :]
            for index, message in enumerate(messages)
        )

    def _send_bursts(self, deadline: float) -> None:
        """Sends each command once, so that one which was not admitted must have no effect."""
        while time.monotonic() < deadline:
            payload = b"".join(self._encode_block() for _ in range(BLOCKS_PER_BURST))
            unanswered = set(range(BLOCKS_PER_BURST * BLOCK_LENGTH))
            replies = self._session.stream_payload(
                BINARY, payload, set(unanswered), REQUEST_TIMEOUT_S
            )
            for index, reply in replies:
                unanswered.remove(index)
                self._count_outcome(index, classify_reply(reply))
            for index in unanswered:
                self._count_outcome(index, "unknown")

    def _count_outcome(self, index: int, outcome: str) -> None:
        kind = "transfer" if index % BLOCK_LENGTH == BLOCK_LENGTH - 1 else "source"
        with self._lock:
            self._counts[kind][outcome] += 1

    def _observe_regions(self) -> None:
        """Sends the bystander's commands to both regions, and reads the flooded account."""
        while not self._stop_event.wait(0.02):
            region, account = random.choice(self._list_accounts()[1:])
            headers = self._bystander_headers | {"Idempotency-Key": generate_key()}
            start, operation = time.monotonic(), {"type": "require_account", "account": account}
            status, body = self._send_command(region, operation, **headers)
            observation = {"start": start, "end": time.monotonic(), "status": status}
            if status == 200 and region == self._region:
                observation["tick"] = body["tick"]
            observation["acknowledged_count"] = self._counts["source"]["applied"]
            path = f"/v1/regions/{self._region}/accounts/{self._sink}"
            read = self._session.send_request(path, headers=self._bystander_headers)
            if read.status not in RETRYABLE_STATUSES:
                observation["change"] = self._get_change(read)
            self._observations.append(observation)

    def _get_change(self, response: Response) -> int:
        balances = require_success(response, "a read of a flooded account")["balances"]
        return int(balances[self._quantity]) - INITIAL_BALANCE

    def _read_settled_changes(self) -> list[int]:
        """Returns the changes of the three balances, once no transfer is in transit."""
        changes: list[int] = []

        def is_settled() -> bool:
            paths = (f"/v1/accounts/{account}" for _, account in self._list_accounts())
            reads = (retry_request(partial(self._session.send_request, path)) for path in paths)
            changes[:] = map(self._get_change, reads)
            # A surplus is for the checker to report.
            return changes[1] + changes[2] >= 0

        wait_until(is_settled, "the transfers of a flood to arrive")
        return changes


def classify_reply(reply: JsonObject) -> str:
    """Returns `applied`, `unknown` or the code of the problem."""
    if "applied" in reply:
        return "applied"
    return "unknown" if reply["problem"]["status"] == 503 else str(reply["problem"]["code"])


def restart_node(cluster: LocalCluster, node_id: int | None) -> None:
    """Kills the node `node_id` during the first half of a flood, and restarts it."""
    time.sleep(random.uniform(0.1, 0.5) * FLOOD_DURATION_S)
    for node in cluster.nodes:
        if node.node_id == node_id:
            node.stop_process()
            node.start_process()


def record_saturations(session: Session, workload: Workload, cluster: LocalCluster | None) -> None:
    """Floods a region without a fault, and another with one if there is a `cluster`."""
    name = f"{workload.quantity}-bystander"
    token = session.retry_cli("token", "create", name, "--scope=read,command").body.split()[-1]
    Saturation(session, workload, token).record_flood(None)
    if cluster is not None:
        Saturation(session, workload, token).record_flood(cluster)
    session.retry_cli("token", "revoke", name)
    session.retry_cli("audit", "--json")
