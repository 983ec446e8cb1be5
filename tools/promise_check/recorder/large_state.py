"""Idle accounts whose state is so large that their regions keep it in the blob store."""

import base64
import hashlib
import random
from functools import partial

from .clients import Workload
from .session import Session, retry_request

REGION_COUNT = 2
ACCOUNTS_PER_REGION = 24
VALUE_BYTES = 60 << 10


def compute_digest(value: str) -> str:
    """Returns a short stand-in for `value` in the history."""
    return hashlib.sha256(value.encode()).hexdigest()


class IdleAccounts:
    """Writes the accounts before the first fault, and reads them after the last."""

    def __init__(self, session: Session, workload: Workload, rng: random.Random) -> None:
        self._session = session
        self._digests: dict[str, str] = {}
        for region in list(workload.neighbors)[:REGION_COUNT]:
            for _ in range(ACCOUNTS_PER_REGION):
                account = workload.allocate_account()
                value = base64.b64encode(rng.randbytes(VALUE_BYTES)).decode()
                put = {"type": "put", "account": account, "key": "profile", "value": value}
                session.execute_command(region, [put], is_modeled=False)
                self._digests[f"/v1/regions/{region}/accounts/{account}"] = compute_digest(value)

    def read_accounts(self) -> None:
        """Records an `idle_account` event for each."""
        for path, expected in self._digests.items():
            response = retry_request(partial(self._session.send_request, path))
            entry = response.body["state"].get("profile") if response.status == 200 else None
            actual = entry and compute_digest(entry["value"])
            self._session.history.append_event(
                "idle_account", path=path, expected=expected, actual=actual
            )
