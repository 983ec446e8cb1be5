"""Requests whose documented status does not depend on timing."""

import base64
import time
from functools import partial
from operator import attrgetter

from ..history import JsonObject
from .clients import Workload
from .session import (
    PROGRESS_TIMEOUT_S,
    Response,
    Session,
    decode_batch_result,
    generate_key,
    retry_request,
)

RETAINED_RESULT_BYTES = 16 << 20
RETAINED_KEY_COUNT = 4096
VALUE_BYTES = 64 << 10
MAX_BATCH_COMMANDS = 1024


def send_probes(session: Session, workload: Workload) -> None:
    """Records a `probe` event for each kind of invalid request, and for each public path."""
    region = next(iter(workload.neighbors))
    commands_path = f"/v1/regions/{region}/commands"
    absent_account = workload.allocate_account()
    source = workload.build_operation("source", 1, credit={"account": absent_account})

    def send_probe(
        name: str, path: str, body: JsonObject | None = None, headers: dict[str, str] | None = None
    ) -> None:
        response = retry_request(partial(session.send_request, path, body, headers))
        problem = None if response.status == 200 else response.body
        session.history.append_event("probe", name=name, status=response.status, body=problem)

    for path in ("/", "/openapi.json", "/healthz", "/readyz"):
        send_probe("public path", path, headers={"Authorization": ""})
    for path in ("/metrics", "/v1/regions", f"/v1/accounts/{absent_account}"):
        send_probe("no token", path, headers={"Authorization": ""})
        send_probe("invalid token", path, headers={"Authorization": "Bearer invalid"})
    send_probe("absent region", f"/v1/regions/999999/accounts/{absent_account}")
    send_probe("invalid key", commands_path, {"operations": [source]})
    commands = [
        ("invalid key", "6f1c2f0e-7c1b-4d0a-9a57-3d2f8f6a1b42", [source]),
        ("future key", generate_key(3600), [source]),
        ("invalid command", generate_key(), []),
        ("invalid command", generate_key(), [source] * 65),
        ("invalid command", generate_key(), [source | {"unknown_field": 1}]),
        *(
            ("invalid command", generate_key(), [source, source | {"amount": amount}])
            for amount in ("-1", "1.5", "", str(2**64))
        ),
    ]
    for name, key, operations in commands:
        send_probe(name, commands_path, {"operations": operations}, {"Idempotency-Key": key})

    evicted_key = evict_keys(session, region, f"{workload.quantity}-large")
    send_probe("evicted key", commands_path, {"operations": [source]}, evicted_key)
    # Each rejected command would have created the account.
    send_probe("absent account", f"/v1/regions/{region}/accounts/{absent_account}")
    send_probe("absent account", f"/v1/accounts/{absent_account}")


def fetch_worst_result(session: Session, commands: list[JsonObject]) -> Response:
    """Sends `commands` as one batch, and returns the result with the highest status."""
    response = session.send_request("/v1/commands", {"commands": commands})
    if response.status != 200:
        return response
    return max(map(decode_batch_result, response.body["results"]), key=attrgetter("status"))


def displace_last_keys(session: Session, region: int, state_key: str) -> None:
    """Executes as many commands as `region` retains keys at any size and age."""
    deletion = {"region": region, "operations": [{"type": "delete", "key": state_key}]}
    for _ in range(RETAINED_KEY_COUNT // MAX_BATCH_COMMANDS):
        commands = [deletion | {"key": generate_key(-3600)} for _ in range(MAX_BATCH_COMMANDS)]
        retry_request(partial(fetch_worst_result, session, commands))


def evict_keys(session: Session, region: int, state_key: str) -> dict[str, str]:
    """Overflows the key table of `region`. Returns the header with the oldest key."""
    value = base64.b64encode(bytes(VALUE_BYTES)).decode()
    operations = [
        {"type": "put", "key": state_key, "value": value},
        *[{"type": "get", "key": state_key}] * (RETAINED_RESULT_BYTES // VALUE_BYTES + 1),
        {"type": "delete", "key": state_key},
    ]
    # The keys are backdated, so that the region evicts them before those of other clients.
    headers = [{"Idempotency-Key": generate_key(index - 7200)} for index in range(len(operations))]
    for operation, header in zip(operations, headers, strict=True):
        body = {"operations": [operation]}
        retry_request(partial(session.send_request, f"/v1/regions/{region}/commands", body, header))
        if header is headers[0]:
            displace_last_keys(session, region, f"{state_key}-absent")
    # A retry gets its result until the key is at least 10 s old.
    body = {"operations": operations[:1]}
    retry = partial(session.send_request, f"/v1/regions/{region}/commands", body, headers[0])
    deadline = time.monotonic() + PROGRESS_TIMEOUT_S
    while retry_request(retry).status == 200 and time.monotonic() < deadline:
        time.sleep(0.5)
    return headers[0]
