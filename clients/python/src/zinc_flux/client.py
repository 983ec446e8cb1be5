"""Commands, reads, the command feed, audits and the topology."""

import asyncio
import contextlib
import operator
import os
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import asdict
from pathlib import Path
from typing import Literal, Self, TypeVar, cast
from uuid import UUID

from pydantic import BaseModel

from ._interrupts import create_future
from ._keys import generate_command_key
from ._preparation import prepare_command
from ._process import ProcessResources, get_process_id
from ._reads import read_accounts, read_entries
from ._transport import Request, Settings, Transport
from ._worker import Worker
from .command import Command
from .errors import ClientClosedError, FeedGapError, UnavailableError, ZincFluxError
from .models import (
    AccountPage,
    AccountState,
    AccountSummary,
    Audit,
    AuditList,
    CellRange,
    CommandResult,
    FeedEntry,
    FeedPage,
    Host,
    HostList,
    Region,
    RegionList,
    StateEntry,
)
from .operations import Operation, append_memo
from .subscription import Subscription
from .topology import ChangeProgress, NewBorder, NewRegion, Topology, encode_region
from .upgrade import RestartCheck, RestartPlan, UpgradeStatus

_DEFAULT_RETRY_TIMEOUT_S = 30
_LONG_ATTEMPT_TIMEOUT_S = 20
# `execute_commands` encodes this many commands while the thread sends the previous ones.
_GROUP_LENGTH = 2048
_FEED_POLL_INTERVAL_S = 0.1
# While a read waits for a silent node, the region's feed evicts commands.
_INITIAL_FEED_TIMEOUT_S = 1


class _ClusterNode(BaseModel):
    http_url: str


class _ClusterFile(BaseModel, hide_input_in_errors=True):
    token: str
    ca_certificate: str | None = None
    world_id: str | None = None
    nodes: list[_ClusterNode]


Value = TypeVar("Value")


def _get_only_value(results: Sequence[Value | ZincFluxError]) -> Value:
    if isinstance(result := results[0], ZincFluxError):
        raise result
    return result


class Client:
    """A thread-safe client of one cluster. It retries on other nodes for `retry_timeout_s`.

    `ca_certificate` is PEM text. With `routes_to_leaders`, requests go to the URLs that region
    leaders advertise; turn it off behind a tunnel or a load balancer. The client uses only the
    world `world_id` and its successors; the default is the world of the first node that answers.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        ca_certificate: str | None = None,
        retry_timeout_s: float = _DEFAULT_RETRY_TIMEOUT_S,
        routes_to_leaders: bool = True,
        world_id: str | None = None,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        self._settings = Settings(
            urls, token, ca_certificate, retry_timeout_s, routes_to_leaders, world_id
        )
        self._resources = {get_process_id(): ProcessResources(self._settings)}
        self._is_closed = False

    @classmethod
    def from_cluster_file(
        cls, path: str | os.PathLike[str], *, retry_timeout_s: float = _DEFAULT_RETRY_TIMEOUT_S
    ) -> Self:
        """Reads the URLs, the token and the certificate authority from a `cluster.json`."""
        file = _ClusterFile.model_validate_json(Path(path).read_text(encoding="utf-8-sig"))
        urls = [node.http_url for node in file.nodes]
        return cls(
            urls,
            file.token,
            ca_certificate=file.ca_certificate,
            retry_timeout_s=retry_timeout_s,
            world_id=file.world_id,
        )

    def close(self) -> None:
        """Closes the connections. Unanswered commands fail with `OutcomeUnknownError`."""
        with contextlib.suppress(ClientClosedError):
            self._get_resources().close()
        self._is_closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def execute_command(
        self,
        region: int,
        operations: Iterable[Operation],
        *,
        key: UUID | None = None,
        memo: str | None = None,
    ) -> CommandResult:
        """Executes `operations` atomically and at most once per `key`, which defaults to a new one.

        The feed and the history keep `memo`. After any `ZincFluxError` except
        `OutcomeUnknownError`, this call had no effect.
        """
        self._check_may_wait()
        return self.submit_command(region, operations, key=key, memo=memo).result()

    def submit_command(
        self,
        region: int,
        operations: Iterable[Operation],
        *,
        key: UUID | None = None,
        memo: str | None = None,
    ) -> Future[CommandResult]:
        """Starts `execute_command` and returns its future, which cannot be cancelled.

        Unanswered commands have no defined order. The call blocks while there are 16,384 of them,
        unless `region` has fewer than 256.
        """
        future: Future[CommandResult] = create_future()
        if memo is not None:
            operations = append_memo(operations, memo)
        self._get_worker().submit_command(prepare_command(region, key, operations), future)
        return future

    async def execute_command_async(
        self,
        region: int,
        operations: Iterable[Operation],
        *,
        key: UUID | None = None,
        memo: str | None = None,
    ) -> CommandResult:
        """Is `execute_command` for asyncio. A cancelled call may still take effect."""
        future: asyncio.Future[CommandResult] = asyncio.get_running_loop().create_future()
        if memo is not None:
            operations = append_memo(operations, memo)
        self._get_worker().submit_command(prepare_command(region, key, operations), future)
        return await future

    def execute_commands(self, commands: Iterable[Command]) -> list[CommandResult | ZincFluxError]:
        """Executes independent commands concurrently, in no defined order.

        Each element is what `execute_command` would return or raise for that command.
        """
        self._check_may_wait()
        groups = [commands]
        # The caller's iterators may raise, so they are exhausted before any command is sent.
        if type(commands) is list and {type(each.operations) for each in commands} <= {list, tuple}:
            starts = range(0, len(commands), _GROUP_LENGTH)
            groups = [commands[start : start + _GROUP_LENGTH] for start in starts]
        results = self._get_worker().execute_commands(
            (prepare_command(each.region, each._key, each.operations) for each in group)
            for group in groups
        )
        return cast(list[CommandResult | ZincFluxError], results)

    def _get_resources(self) -> ProcessResources:
        """It takes no lock, because a fork may have copied a locked one."""
        if self._is_closed:
            raise ClientClosedError
        process_id = get_process_id()
        return self._resources.get(process_id) or self._resources.setdefault(
            process_id, ProcessResources(self._settings)
        )

    @property
    def _transport(self) -> Transport:
        return self._get_resources().transport

    def _get_worker(self) -> Worker:
        return self._get_resources().get_worker(has_reads=False)

    def _check_may_wait(self) -> None:
        if self._get_worker().is_current():
            raise RuntimeError("a future's callback cannot wait for a command; use submit_command")

    def get_account(self, region: int, account: int) -> AccountState:
        """Reads `account` linearizably. Status 404 means that `region` does not hold it."""
        return _get_only_value(self.get_accounts([(region, account)]))

    def get_accounts(
        self, accounts: Iterable[tuple[int, int]]
    ) -> list[AccountState | ZincFluxError]:
        """Returns what `get_account` would return or raise, for each region and account.

        The reads are concurrent, and do not form one snapshot.
        """
        return read_accounts(self._get_resources(), accounts)

    def locate_account(self, account: int, *, region_hint: int | None = None) -> AccountState:
        """Finds `account`, in transit too. `region_hint` spares a read of the registry."""
        request = Request("GET", f"accounts/{account:d}", query={"region_hint": region_hint})
        return self._transport.fetch_model(AccountState, request)

    def list_accounts(
        self, region: int, after: int | None = None, limit: int | None = None
    ) -> AccountPage:
        """Reads a page of the region's accounts whose IDs exceed `after`, by ascending ID."""
        request = Request("GET", "accounts", region, {"after": after, "limit": limit})
        return self._transport.fetch_model(AccountPage, request)

    def iterate_accounts(self, region: int) -> Iterator[AccountSummary]:
        """Yields the region's accounts by ascending ID. Its pages do not form one snapshot."""
        page = self.list_accounts(region)
        yield from page.accounts
        while page.next_after is not None:
            page = self.list_accounts(region, page.next_after)
            yield from page.accounts

    def read_cells(
        self, region: int, *quantities: str, first_cell: int = 0, cell_count: int | None = None
    ) -> CellRange:
        """Reads committed cell values. The default is every quantity and every cell."""
        names = ",".join(quantities) or None
        request = Request(
            "GET",
            "cells",
            region,
            {"quantities": names, "first_cell": first_cell, "cell_count": cell_count},
        )
        return self._transport.fetch_model(CellRange, request)

    def subscribe_cells(
        self, regions: Mapping[int, Iterable[range]], quantities: Sequence[str], *, rate_hz: float
    ) -> Subscription:
        """Follows the live values of cell ranges, given by region ID, at up to `rate_hz`."""
        http_client = self._transport.http_client
        return Subscription(
            self._settings, regions, quantities, rate_hz, lambda: http_client.is_closed
        )

    def read_state(self, region: int, key: str, *, account: int | None = None) -> StateEntry:
        """Reads an entry of `account`, or of the region's own state, linearizably.

        Status 404 with the code `not_found` means that `key` is absent.
        """
        return _get_only_value(self.read_states([(region, account, key)]))

    def read_states(
        self, entries: Iterable[tuple[int, int | None, str]]
    ) -> list[StateEntry | ZincFluxError]:
        """Is `get_accounts` for entries, each given by its region, its account or None, and key."""
        return read_entries(self._get_resources(), entries)

    def list_regions(self) -> list[Region]:
        """Returns the state of every region. It may lag."""
        return self._transport.fetch_model(RegionList, Request("GET", "regions")).regions

    def list_hosts(self) -> list[Host]:
        """Returns the connected remote hosts, in order of name. It may lag."""
        return self._transport.fetch_model(HostList, Request("GET", "status")).hosts or []

    def read_feed(self, region: int, after_sequence: int = 0) -> FeedPage:
        """Reads a page of the retained commands that follow `after_sequence`."""
        query = {"after": after_sequence}
        request = Request("GET", "feed", region, query, initial_timeout_s=_INITIAL_FEED_TIMEOUT_S)
        return self._transport.fetch_model(FeedPage, request)

    def iterate_feed(
        self,
        region: int,
        after_sequence: int = 0,
        *,
        follow: bool = False,
        allow_gaps: bool = False,
    ) -> Iterator[FeedEntry]:
        """Yields the commands after `after_sequence`, and with `follow` waits for further ones.

        Raises `FeedGapError` at an entry that is no longer retained, and if a restore or a recovery
        has discarded the command at `after_sequence`, unless `allow_gaps` is true.
        """
        while True:
            page = self.read_feed(region, after_sequence)
            skipped = page.find_skipped_range(after_sequence)
            if skipped or after_sequence > page.last_sequence:
                valid_sequence = skipped.first_sequence - 1 if skipped else page.last_sequence
                if not allow_gaps:
                    raise FeedGapError(
                        f"command {after_sequence} is not in the history of region {region}: a "
                        f"restore or a recovery has discarded any commands after {valid_sequence}"
                    )
                after_sequence = valid_sequence
            for entry in page.entries:
                skipped = page.find_skipped_range(after_sequence + 1)
                expected_sequence = (skipped.last_sequence if skipped else after_sequence) + 1
                if entry.sequence != expected_sequence and not allow_gaps:
                    raise FeedGapError(
                        f"region {region} no longer retains the sequence numbers "
                        f"{expected_sequence} to {entry.sequence - 1}"
                    )
                after_sequence = entry.sequence
                yield entry
            if not page.entries or after_sequence >= page.last_sequence:
                if not follow:
                    return
                time.sleep(_FEED_POLL_INTERVAL_S)

    def run_audit(self) -> Audit:
        """Takes and checks a cut of the whole world."""
        request = Request("POST", "audits", attempt_timeout_s=_LONG_ATTEMPT_TIMEOUT_S)
        return self._transport.fetch_model(Audit, request)

    def list_audits(self, max_count: int | None = None) -> list[Audit]:
        """Returns at most the `max_count` latest retained audits, oldest first."""
        request = Request("GET", "audits", query={"limit": max_count})
        return self._transport.fetch_model(AuditList, request).audits

    def get_topology(self) -> Topology:
        """Returns the regions and borders, including the changes that are not complete yet."""
        return self._transport.fetch_model(Topology, Request("GET", "topology"))

    def add_regions(
        self,
        regions: Iterable[NewRegion],
        borders: Iterable[NewBorder] = (),
        *,
        reason: str,
        key: UUID | None = None,
    ) -> ChangeProgress:
        """Adds regions, borders or both. The regions' contents are a source with `reason`."""
        addition = {
            "reason": reason,
            "regions": [encode_region(region) for region in regions],
            "borders": [asdict(border) for border in borders],
        }
        return self._change_topology({"add": addition}, key)

    def remove_region(
        self,
        region: int,
        *,
        heir: int,
        destination: int | Sequence[int] | Literal["modulo"] | None = None,
        key: UUID | None = None,
    ) -> ChangeProgress:
        """Drains the borders of `region`, and gives its contents to `heir`.

        `destination` is the heir's cell that receives all cells, a list with the heir's cell for
        each cell, or `"modulo"`. Without it, the region's cells must be empty.
        """
        removal: dict[str, object] = {"region": region, "heir": heir}
        if isinstance(destination, str):
            removal["destination"] = destination
        elif isinstance(destination, Iterable):
            removal["destination"] = {"cell_map": [operator.index(cell) for cell in destination]}
        elif destination is not None:
            removal["destination"] = {"cell": operator.index(destination)}
        return self._change_topology({"remove_region": removal}, key)

    def close_border(self, region: int, peer: int, *, key: UUID | None = None) -> ChangeProgress:
        """Stops sends and carries in both directions. Escrow still drains."""
        return self._change_topology({"close_border": [region, peer]}, key)

    def open_border(self, region: int, peer: int, *, key: UUID | None = None) -> ChangeProgress:
        """Resumes sends and carries."""
        return self._change_topology({"open_border": [region, peer]}, key)

    def remove_border(self, region: int, peer: int, *, key: UUID | None = None) -> ChangeProgress:
        """Closes, drains and retires the border."""
        return self._change_topology({"remove_border": [region, peer]}, key)

    def wait_for_change(self, progress: ChangeProgress) -> ChangeProgress:
        """Waits up to `retry_timeout_s` for an accepted change, and returns its latest progress."""
        deadline = time.monotonic() + self._settings.retry_timeout_s
        request = Request("GET", f"topology/changes/{progress.version:d}")
        with contextlib.suppress(UnavailableError):
            while not progress.is_complete and time.monotonic() < deadline:
                progress = self._transport.fetch_model(ChangeProgress, request)
        return progress

    def plan_restart(self, max_batch_size: int | None = None) -> RestartPlan:
        """Divides the nodes into batches that can restart together."""
        request = Request("GET", "restart-plan", query={"max_batch_size": max_batch_size})
        return self._transport.fetch_model(RestartPlan, request)

    def check_restart(self, node: int, *, dry_run: bool = False) -> RestartCheck:
        """Checks a restart of `node`. Without blockers or `dry_run`, it reserves the restart.

        The checks of its partners then fail until it has restarted, for at most a minute.
        """
        query = {"dry_run": "true" if dry_run else None}
        request = Request("GET", f"nodes/{node:d}/restart-check", query=query)
        return self._transport.fetch_model(RestartCheck, request)

    def get_upgrade_status(self) -> UpgradeStatus:
        """Asks every node for its release and formats."""
        return self._transport.fetch_model(UpgradeStatus, Request("GET", "upgrade"))

    def finalize_upgrade(self) -> UpgradeStatus:
        """Activates the latest format that any node supports. Earlier releases then cannot return.

        After an `UnavailableError` the outcome is unknown; repeat the call.
        """
        return self._transport.fetch_model(UpgradeStatus, Request("POST", "upgrade/finalize"))

    def _change_topology(self, change: object, key: UUID | None) -> ChangeProgress:
        request = Request(
            "POST",
            "topology/changes",
            attempt_timeout_s=_LONG_ATTEMPT_TIMEOUT_S,
            body=change,
            key=key or generate_command_key(),
        )
        progress = self._transport.fetch_model(ChangeProgress, request)
        # The change is accepted, and an exception would state that it had no effect.
        with contextlib.suppress(ZincFluxError):
            progress = self.wait_for_change(progress)
        return progress
