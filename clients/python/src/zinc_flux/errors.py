"""The client's exceptions."""

from uuid import UUID

from .models import Problem


class ZincFluxError(Exception):
    """The base class of every failed request."""


class ApiError(ZincFluxError):
    """A node answered with `problem`."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem)
        self.problem = problem

    def __str__(self) -> str:
        return f"{self.problem.detail} (HTTP {self.problem.status})"


class RefusedError(ApiError):
    """The region's state does not permit the command, which had no effect."""


class UnavailableError(ZincFluxError):
    """No node gave a final answer within `retry_timeout_s`."""


class OverloadedError(UnavailableError):
    """The request was shed, because its region has more work than it can do. It had no effect."""


class OutcomeUnknownError(ZincFluxError):
    """The command or topology change may have taken effect. Only a retry with `key` is safe."""

    def __init__(self, key: UUID) -> None:
        super().__init__(key)
        self.key = key

    def __str__(self) -> str:
        return f"the outcome of the request with key {self.key} is unknown"


class ClientClosedError(ZincFluxError, RuntimeError):
    """The client is closed, so the request was not sent."""

    def __str__(self) -> str:
        return "the client is closed"


class FeedGapError(ZincFluxError):
    """The region no longer retains the next entry of its feed, or has discarded the last one."""
