"""Subscriptions to live cell values.

Invariant: a thread applies every update as it arrives, so a slow caller gets the latest values and
no backlog.
"""

import queue
import random
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Self

import httpx

from ._cell_updates import LiveRegion, UpdateDecoder
from ._transport import ATTEMPT_ERRORS, FailedAttempts, Settings, parse_response
from ._world_pin import check_stream_world
from .errors import ClientClosedError, ZincFluxError
from .models import Problem

# A node sends its first update within about a second, and then at least two per second.
_IDLE_TIMEOUT_S = 2

Update = dict[int, LiveRegion]


class _UpdateReader:
    """The thread's half of a subscription."""

    def __init__(
        self,
        settings: Settings,
        body: object,
        decoder: UpdateDecoder,
        is_closed: Callable[[], bool],
    ) -> None:
        self.latest: Update | Exception = {}
        # It holds at most one element, which says that `latest` has changed.
        self.signals: queue.SimpleQueue[None] = queue.SimpleQueue()
        self.is_stopped = False
        self._settings, self._body, self._decoder = settings, body, decoder
        self._is_client_closed = is_closed
        self._attempts: FailedAttempts | None = None

    def stop_reading(self) -> None:
        self.is_stopped = True
        self.signals.put(None)

    def _publish_update(self, update: Update | Exception) -> None:
        self.latest = update
        if self.signals.empty():
            self.signals.put(None)

    def _check_open(self) -> None:
        if self.is_stopped or self._is_client_closed():
            raise ClientClosedError

    def run_thread(self) -> None:
        settings = self._settings
        try:
            with httpx.Client(
                auth=settings.world_pin,
                headers=settings.headers,
                verify=settings.tls_context,
                trust_env=False,
                timeout=_IDLE_TIMEOUT_S,
            ) as http_client:
                self._read_connections(http_client)
        except Exception as error:
            self._publish_update(error)

    def _read_connections(self, http_client: httpx.Client) -> None:
        url, deadline = random.choice(self._settings.urls), 0.0
        while True:
            self._check_open()
            try:
                self._read_connection(http_client, url)
            except (*ATTEMPT_ERRORS, ConnectionError) as error:
                if self._attempts is None:
                    self._attempts = FailedAttempts(None, lambda _: False)
                    deadline = time.monotonic() + self._settings.retry_timeout_s
                attempts = self._attempts
                attempts.record_error(url, error)
                if attempts.is_retryable:
                    time.sleep(attempts.draw_backoff_s(deadline - time.monotonic()))
                if not attempts.is_retryable or time.monotonic() >= deadline:
                    raise attempts.error from error
            url = self._settings.choose_other_url(url)

    def _read_connection(self, http_client: httpx.Client, url: str) -> None:
        with http_client.stream("POST", f"{url}/v1/subscriptions", json=self._body) as response:
            if not response.is_success:
                response.read()
                parse_response(Problem, response)
            buffer = bytearray()
            for chunk in response.iter_bytes():
                self._check_open()
                check_stream_world(http_client, response)
                buffer += chunk
                if update := self._decoder.take_update(buffer):
                    self._attempts = None
                    self._publish_update(update)
        raise ConnectionError("the node ended the subscription")


class Subscription:
    """Iterates over the latest values of every region, by ID. It reconnects by itself.

    Use it from one thread, in the process that created it. `close` may be called from any thread.
    """

    def __init__(
        self,
        settings: Settings,
        regions: Mapping[int, Iterable[range]],
        quantities: Sequence[str],
        rate_hz: float,
        is_client_closed: Callable[[], bool],
    ) -> None:
        ranges = {region: list(cells) for region, cells in regions.items()}
        if isinstance(quantities, str):
            raise TypeError(f"quantities is {quantities!r}; expected a list of names")
        quantities = list(quantities)
        if not all(isinstance(cells, range) for each in ranges.values() for cells in each):
            raise TypeError("every value of regions must be a list of ranges, such as [range(4)]")
        if any(cells.step != 1 for each in ranges.values() for cells in each):
            raise ValueError("every range of regions must have step 1")
        selections = [
            {
                "region": region,
                "ranges": [{"first_cell": cells.start, "cell_count": len(cells)} for cells in each],
            }
            for region, each in ranges.items()
        ]
        body = {"rate_hz": rate_hz, "quantities": quantities, "regions": selections}
        cell_counts = {region: sum(map(len, each)) for region, each in ranges.items()}
        decoder = UpdateDecoder(cell_counts, quantities)
        self._reader = _UpdateReader(settings, body, decoder, is_client_closed)
        self._previous: object = self._reader.latest
        weakref.finalize(self, self._reader.stop_reading)
        threading.Thread(
            target=self._reader.run_thread, name="zinc-flux-cells", daemon=True
        ).start()

    def receive_update(self, timeout_s: float | None = None) -> Update:
        """Waits until a region has changed since the previous call, and returns every region.

        After `TimeoutError` the subscription continues. A `ZincFluxError` is final.
        """
        reader = self._reader
        while not reader.is_stopped:
            latest = reader.latest
            if isinstance(latest, Exception):
                raise latest
            if latest is not self._previous:
                self._previous = latest
                return latest
            try:
                reader.signals.get(timeout=timeout_s)
            except queue.Empty:
                raise TimeoutError(f"no region has changed within timeout_s {timeout_s}") from None
        raise ClientClosedError

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Update:
        try:
            return self.receive_update()
        except ZincFluxError:
            if self._reader.is_stopped:
                raise StopIteration from None
            raise

    def close(self) -> None:
        """Ends the iteration. The connection closes within a second."""
        self._reader.stop_reading()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
