"""Sends requests and retries them on other nodes.

Invariant: a command fails definitely only if no earlier attempt can have taken effect.
"""

import contextlib
import ipaddress
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar
from uuid import UUID

import httpx
from pydantic import BaseModel, ValidationError

from .errors import ApiError, OutcomeUnknownError, RefusedError, UnavailableError
from .models import Problem

RETRYABLE_STATUSES = frozenset({408, 429, 502, 503, 504})
# These come from the region's key table, so they cover every attempt of a command.
FINAL_STATUSES = frozenset({409, 422})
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
        deadline = time.monotonic() + self._retry_timeout_s
        backoff_s = INITIAL_BACKOFF_S
        may_have_executed = False
        while True:
            url = self._leader_urls.get(request.region, self._default_url)
            try:
                return self._send_request(url, model, request)
            except (ApiError, httpx.RequestError, ValidationError) as error:
                status = error.problem.status if isinstance(error, ApiError) else 503
                may_have_executed |= status == 410 or status >= 500
                if status not in RETRYABLE_STATUSES or time.monotonic() >= deadline:
                    if request.key and may_have_executed and status not in FINAL_STATUSES:
                        raise OutcomeUnknownError(request.key) from error
                    if status in RETRYABLE_STATUSES:
                        raise UnavailableError(f"{url}: {error}") from error
                    raise
            self._leader_urls.pop(request.region, None)
            self._default_url = random.choice(
                [other for other in self._urls if other != url] or self._urls
            )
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
        problem = Problem.model_validate_json(response.content)
        raise RefusedError(problem) if problem.status == 409 else ApiError(problem)
