"""Sends requests and retries them on other nodes.

Invariant: a command fails definitely only if no earlier attempt can have taken effect.
"""

import contextlib
import functools
import ipaddress
import math
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar
from uuid import UUID

import httpx
from pydantic import BaseModel, ValidationError

from ._interrupts import call_without_interrupts
from ._world_pin import WorldPin
from .errors import (
    ApiError,
    ClientClosedError,
    OutcomeUnknownError,
    OverloadedError,
    RefusedError,
    UnavailableError,
    ZincFluxError,
)
from .models import Problem

RETRYABLE_STATUSES = frozenset({408, 429, 502, 503, 504})
NOT_ADMITTED = "not_admitted"
ATTEMPT_ERRORS = (ApiError, httpx.RequestError, ValidationError)
# Longer than the server's timeout for an ordinary request.
ATTEMPT_TIMEOUT_S = 7
INITIAL_BACKOFF_S = 0.01
MAX_BACKOFF_S = 0.5

Model = TypeVar("Model", bound=BaseModel)


@dataclass
class Request:
    """One idempotent request. `path` is relative to `region`, if there is one."""

    method: str
    path: str
    region: int | None = None
    query: Mapping[str, str | int | None] = field(default_factory=dict)
    attempt_timeout_s: float = ATTEMPT_TIMEOUT_S
    # If set, the timeout starts at this value and doubles up to `attempt_timeout_s`.
    initial_timeout_s: float | None = None
    body: object = None
    # The idempotency key of a topology change.
    key: UUID | None = None


class FailedAttempts:
    """Derives the error of a request from all its attempts.

    `key` is set if the request has an effect. `is_final` returns whether a problem is stored under
    that key, and thus covers every attempt.
    """

    error: ZincFluxError
    is_retryable: bool

    def __init__(self, key: UUID | None, is_final: Callable[[Problem], bool]) -> None:
        self._is_final = is_final
        self._key = key
        self.may_have_executed = False
        self._backoff_s = INITIAL_BACKOFF_S

    def record_error(self, url: str, cause: Exception) -> None:
        """Updates `error` and `is_retryable`."""
        status = cause.problem.status if isinstance(cause, ApiError) else 503
        self.is_retryable = status in RETRYABLE_STATUSES
        self.may_have_executed |= status == 410 or status >= 500
        is_final = isinstance(cause, ApiError) and self._is_final(cause.problem)
        if self._key and self.may_have_executed and not is_final:
            self.error = OutcomeUnknownError(self._key)
        elif isinstance(cause, ApiError) and status not in RETRYABLE_STATUSES:
            self.error = cause
            return
        elif isinstance(cause, ApiError) and cause.problem.code == NOT_ADMITTED:
            self.error = OverloadedError(f"{url}: {cause}")
        else:
            self.error = UnavailableError(f"{url}: {cause}")
        self.error.__cause__ = cause

    def draw_backoff_s(self, remaining_s: float) -> float:
        """Returns the delay before the next attempt, or `remaining_s` if that is shorter."""
        backoff_s, self._backoff_s = self._backoff_s, min(2 * self._backoff_s, MAX_BACKOFF_S)
        return max(0, min(backoff_s * random.uniform(0.5, 1.5), remaining_s))


def is_final_for_command(problem: Problem) -> bool:
    return problem.status in {409, 422} or (problem.status, problem.code) == (404, "region_removed")


def _is_final_for_change(problem: Problem) -> bool:
    return problem.status in {400, 404, 409, 422}


def build_error(problem: Problem) -> ApiError:
    """Returns the exception that represents `problem`."""
    return RefusedError(problem) if problem.status == 409 else ApiError(problem)


def parse_response(model: type[Model], response: httpx.Response) -> Model:
    """Returns the document of a successful `response`, and raises the problem of any other."""
    if response.is_success:
        return model.model_validate_json(response.content)
    raise build_error(Problem.model_validate_json(response.content))


def validate_url(text: str) -> str:
    """Returns `text` without a trailing slash, unless it would expose the token."""
    with contextlib.suppress(ValueError, httpx.InvalidURL):
        url = httpx.URL(text)
        if url.scheme == "https" or (
            url.scheme == "http"
            and (url.host == "localhost" or ipaddress.ip_address(url.host).is_loopback)
        ):
            return text.rstrip("/")
    raise ValueError(f"url is {text!r}; expected https://, or http:// with a loopback address")


class Settings:
    """The validated arguments of a client."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_certificate: str | None,
        retry_timeout_s: float,
        routes_to_leaders: bool,
        world_id: str | None = None,
    ) -> None:
        if not urls:
            raise ValueError("urls is empty; expected at least one node")
        if not (token.strip() and token.isascii() and token.isprintable()):
            raise ValueError("token must be non-empty printable ASCII")
        if not isinstance(retry_timeout_s, int | float) or math.isnan(retry_timeout_s):
            raise ValueError(f"retry_timeout_s is {retry_timeout_s!r}; expected a number")
        self.urls = [validate_url(url) for url in urls]
        self.headers = {"Authorization": f"Bearer {token.strip()}"}
        self.world_pin = WorldPin(world_id)
        self.tls_context = ssl.create_default_context(cadata=ca_certificate)
        self.retry_timeout_s = retry_timeout_s
        self.routes_to_leaders = routes_to_leaders

    def choose_other_url(self, failed_url: str) -> str:
        """Returns a random node, which is `failed_url` only if there is no other."""
        return random.choice([url for url in self.urls if url != failed_url] or self.urls)


class Transport:
    """A connection pool for requests other than commands, and the leaders that responses name."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._default_url = random.choice(settings.urls)
        self._leader_urls: dict[int | None, str] = {}
        self.http_client = httpx.Client(
            auth=settings.world_pin,
            headers=settings.headers,
            verify=settings.tls_context,
            trust_env=False,
        )

    def fetch_model(self, model: type[Model], request: Request) -> Model:
        """Sends `request` until a node gives a final answer or `retry_timeout_s` passes."""
        if self.http_client.is_closed:
            raise ClientClosedError
        attempts = FailedAttempts(request.key, _is_final_for_change)
        deadline = time.monotonic() + self._settings.retry_timeout_s
        timeout_s = request.initial_timeout_s or request.attempt_timeout_s
        while True:
            url = self._leader_urls.get(request.region, self._default_url)
            if time.monotonic() + request.attempt_timeout_s >= deadline:
                timeout_s = request.attempt_timeout_s
            try:
                return self._send_request(url, model, request, timeout_s)
            except ATTEMPT_ERRORS as error:
                attempts.record_error(url, error)
                if isinstance(error, httpx.TimeoutException):
                    timeout_s = min(2 * timeout_s, request.attempt_timeout_s)
            if not attempts.is_retryable:
                raise attempts.error
            self._leader_urls.pop(request.region, None)
            self._default_url = self._settings.choose_other_url(url)
            time.sleep(attempts.draw_backoff_s(deadline - time.monotonic()))
            if time.monotonic() >= deadline or self.http_client.is_closed:
                raise attempts.error

    def _send_request(
        self, url: str, model: type[Model], request: Request, timeout_s: float
    ) -> Model:
        prefix = "" if request.region is None else f"regions/{request.region:d}/"
        query = {"key": str(request.key) if request.key else None, **request.query}
        send_request = functools.partial(
            self.http_client.request,
            request.method,
            f"{url}/v1/{prefix}{request.path}",
            params={name: value for name, value in query.items() if value is not None},
            json=request.body,
            timeout=timeout_s,
        )
        response = call_without_interrupts(send_request)
        if self._settings.routes_to_leaders:
            with contextlib.suppress(KeyError, ValueError):
                leader_url = validate_url(response.headers["Zinc-Flux-Leader"])
                self._leader_urls[request.region] = leader_url
        return parse_response(model, response)
