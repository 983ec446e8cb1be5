"""Rolling restarts and upgrades."""

from pydantic import BaseModel


class NodeVersion(BaseModel):
    """A node's release, the format of its data directory, and the latest one that it supports."""

    release: str
    format_version: int
    max_format_version: int


class MemberVersion(BaseModel):
    """`version` is `None` if the node does not answer, or is shutting down."""

    id: int
    version: NodeVersion | None


class UpgradeStatus(BaseModel):
    """A finalization activates `target_format_version`, unless there are `blockers`."""

    active_format_version: int
    target_format_version: int
    blockers: list[str]
    nodes: list[MemberVersion]


class RestartPlan(BaseModel):
    """Node IDs. No two nodes of one batch share a replica group."""

    batches: list[list[int]]


class RestartCheck(BaseModel):
    """The reasons to postpone a restart, and the groups that would pause during it."""

    blockers: list[str]
    pauses: list[str]
