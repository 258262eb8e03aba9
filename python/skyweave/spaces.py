"""Users' private spaces."""

from dataclasses import dataclass

EVERYONE = "all users"
"""Stands for all users in `Sky.share`, `Sky.unshare` and `Sky.set_quota`."""


@dataclass(frozen=True)
class Space:
    """How full a user's private space is. Its tables are those whose names begin with `USER~`.

    Attributes:
        user: Whose it is.
        used_bytes: What its tables count for.
        quota_bytes: The most that they may.
    """

    user: str
    used_bytes: int
    quota_bytes: int
