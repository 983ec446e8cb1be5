"""Reads of accounts and state entries: on a read stream, or over plain HTTP if there is none."""

import contextlib
import struct
import sys
from collections.abc import Callable, Iterable
from typing import TypeVar

from ._connection import NoStreamError
from ._encoding import decode_account, decode_entry
from ._preparation import prepare_read
from ._process import ProcessResources
from ._submission import Result
from ._transport import Request
from ._worker import Worker
from .errors import ClientClosedError, UnavailableError, ZincFluxError
from .models import AccountState, StateEntry

Model = TypeVar("Model", AccountState, StateEntry)
# A region, an account or None, and the key of an entry or None for the whole account.
Read = tuple[int, int | None, str | None]


def read_accounts(
    resources: ProcessResources, accounts: Iterable[tuple[int, int]]
) -> list[AccountState | ZincFluxError]:
    reads: list[Read] = [(region, account, None) for region, account in accounts]
    return _execute_reads(resources, reads, AccountState, decode_account)


def read_entries(
    resources: ProcessResources, entries: Iterable[tuple[int, int | None, str]]
) -> list[StateEntry | ZincFluxError]:
    reads: list[Read] = [(region, account, str(key)) for region, account, key in entries]
    return _execute_reads(resources, reads, StateEntry, decode_entry)


def _find_worker(resources: ProcessResources) -> Worker | None:
    """Returns None if no other thread can serve the reads, as while the interpreter exits."""
    with contextlib.suppress(RuntimeError):
        if not sys.is_finalizing():
            worker = resources.get_worker(has_reads=True)
            return None if worker.is_current() else worker
    return None


def _execute_reads(
    resources: ProcessResources,
    reads: list[Read],
    model: type[Model],
    decode: Callable[[bytes], Model],
) -> list[Model | ZincFluxError]:
    def convert_result(read: Read, result: Result) -> Model | ZincFluxError:
        try:
            if isinstance(result, bytes):
                return decode(result)
            if isinstance(result, NoStreamError):
                return resources.transport.fetch_model(model, _build_plain_request(*read))
        except ZincFluxError as error:
            return error
        except (struct.error, ValueError) as error:
            return UnavailableError(f"the node's value is malformed: {error}")
        if isinstance(result, ZincFluxError):
            return result
        return UnavailableError("a read got the result of a command")

    if resources.transport.http_client.is_closed:
        raise ClientClosedError
    results: list[Result] = [NoStreamError()] * len(reads)
    if worker := _find_worker(resources):
        results = worker.execute_commands([(prepare_read(*read) for read in reads)])
    return list(map(convert_result, reads, results))


def _build_plain_request(region: int, account: int | None, key: str | None) -> Request:
    if key is None:
        return Request("GET", f"accounts/{account:d}", region)
    return Request("GET", "state", region, {"key": key, "account": account})
