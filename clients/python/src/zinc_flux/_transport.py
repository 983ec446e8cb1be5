"""Sends requests and retries them on other nodes.

Invariant: a command fails definitely only if no earlier attempt can have taken effect.
"""

import contextlib
import ipaddress
import random
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar
from uuid import UUID

import httpx
from pydantic import BaseModel, ValidationError

from .errors import ApiError, OutcomeUnknownError, RefusedError, UnavailableError, ZincFluxError
from .models import BatchResponse, BatchSuccess, CommandResult, Problem

RETRYABLE_STATUSES = frozenset({408, 429, 502, 503, 504})
# These come from the region's key table, so they cover every attempt of a command.
FINAL_STATUSES = frozenset({409, 422})
ATTEMPT_ERRORS = (ApiError, httpx.RequestError, ValidationError)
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
    body: object = None
    key: UUID | None = None
    attempt_timeout_s: float = 7


class FailedAttempts:
    """Derives the error of a request from all its attempts. `key` is set for a command."""

    error: ZincFluxError

    def __init__(self, key: UUID | None) -> None:
        self._key = key
        self._may_have_executed = False

    def record_error(self, url: str, cause: Exception) -> bool:
        """Updates `error`, and returns whether another attempt may succeed."""
        status = cause.problem.status if isinstance(cause, ApiError) else 503
        self._may_have_executed |= status == 410 or status >= 500
        if self._key and self._may_have_executed and status not in FINAL_STATUSES:
            self.error = OutcomeUnknownError(self._key)
        elif isinstance(cause, ApiError) and status not in RETRYABLE_STATUSES:
            self.error = cause
            return False
        else:
            self.error = UnavailableError(f"{url}: {cause}")
        self.error.__cause__ = cause
        return status in RETRYABLE_STATUSES


def build_error(problem: Problem) -> ApiError:
    """Returns the exception that represents `problem`."""
    return RefusedError(problem) if problem.status == 409 else ApiError(problem)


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


class Transport:
    """A connection pool, and the leader hints that responses carry."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_certificate: str | None,
        retry_timeout_s: float,
        routes_to_leaders: bool,
    ) -> None:
        if not urls:
            raise ValueError("urls is empty; expected at least one node")
        if not (token.strip() and token.isascii() and token.isprintable()):
            raise ValueError("token must be non-empty printable ASCII")
        self._urls = [validate_url(url) for url in urls]
        self._default_url = random.choice(self._urls)
        self._leader_urls: dict[int | None, str] = {}
        self._routes_to_leaders = routes_to_leaders
        self._retry_timeout_s = retry_timeout_s
        self.http_client = httpx.Client(
            headers={"Authorization": f"Bearer {token.strip()}"},
            verify=ssl.create_default_context(cadata=ca_certificate),
            trust_env=False,
        )

    def fetch_model(self, model: type[Model], request: Request) -> Model:
        """Sends `request` until a node gives a final answer or `retry_timeout_s` passes."""
        attempts = FailedAttempts(request.key)
        for url in self._iterate_urls(request.region):
            try:
                return self._send_request(url, model, request)
            except ATTEMPT_ERRORS as error:
                if not attempts.record_error(url, error):
                    break
        raise attempts.error

    def execute_batch(
        self, commands: Sequence[dict[str, Any]]
    ) -> list[CommandResult | ZincFluxError]:
        """Sends `commands` in one request, and again those without a final answer."""
        attempts = [FailedAttempts(UUID(command["key"])) for command in commands]
        results: dict[int, CommandResult] = {}
        pending = dict(enumerate(commands))
        for url in self._iterate_urls(None):
            body = {"commands": list(pending.values())}
            request = Request("POST", "commands", body=body)
            outcomes: list[CommandResult | Exception]
            try:
                outcomes = [
                    result.applied
                    if isinstance(result, BatchSuccess)
                    else build_error(result.problem)
                    for result in self._send_request(url, BatchResponse, request).results
                ]
            except ATTEMPT_ERRORS as error:
                outcomes = [error] * len(pending)
            for index, outcome in zip(list(pending), outcomes, strict=True):
                if isinstance(outcome, CommandResult):
                    results[index] = outcome
                elif attempts[index].record_error(url, outcome):
                    continue
                del pending[index]
            if not pending:
                break
        return [results.get(index) or attempts[index].error for index in range(len(commands))]

    def _iterate_urls(self, region: int | None) -> Iterator[str]:
        """Yields the node of each attempt, with a backoff, until `retry_timeout_s` passes."""
        deadline = time.monotonic() + self._retry_timeout_s
        backoff_s = INITIAL_BACKOFF_S
        while True:
            url = self._leader_urls.get(region, self._default_url)
            yield url
            self._leader_urls.pop(region, None)
            self._default_url = random.choice(
                [other for other in self._urls if other != url] or self._urls
            )
            if time.monotonic() >= deadline:
                return
            time.sleep(backoff_s * random.uniform(0.5, 1.5))
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    def _send_request(self, url: str, model: type[Model], request: Request) -> Model:
        prefix = "" if request.region is None else f"regions/{request.region:d}/"
        response = self.http_client.request(
            request.method,
            f"{url}/v1/{prefix}{request.path}",
            params={name: value for name, value in request.query.items() if value is not None},
            json=request.body,
            headers={"Idempotency-Key": str(request.key)} if request.key else None,
            timeout=request.attempt_timeout_s,
        )
        if self._routes_to_leaders:
            with contextlib.suppress(KeyError, ValueError):
                leader_url = validate_url(response.headers["Zinc-Flux-Leader"])
                self._leader_urls[request.region] = leader_url
        if response.is_success:
            return model.model_validate_json(response.content)
        raise build_error(Problem.model_validate_json(response.content))
