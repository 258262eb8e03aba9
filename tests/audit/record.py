"""Everything that was sent, got and broken, in the order of one monotonic clock."""

import math
from dataclasses import dataclass, field

import numpy as np

PATIENT_SECONDS = 60


@dataclass(frozen=True)
class Question:
    """A match or, with no `right`, a search. `left` is a catalog's name or uploaded rows."""

    left: str | np.ndarray
    right: str | None = None
    radius_arcsec: float | None = None
    find: str = "all"
    k: int | None = None
    keep: str = "matched"
    cone: tuple[float, float, float] | None = None
    at: int | None = None
    allow_partial: bool = False
    reading: str = "table"


@dataclass(kw_only=True)
class Call:
    """One call of the client. `error` is the name of the class that it raised."""

    timeout_seconds: float = PATIENT_SECONDS
    began: float = 0
    ended: float = math.inf
    error: str | None = None
    message: str = ""
    version: int | None = None


@dataclass(kw_only=True)
class Lookup(Call):
    """A call that may return a receipt. Without one, `version` is None."""

    catalog: str
    key: str
    row_count: int = 0
    parts_awaited: int = 0
    matches: dict[str, np.ndarray] = field(default_factory=dict)


@dataclass(kw_only=True)
class Ingest(Lookup):
    rows: np.ndarray
    radii_arcsec: dict[str, float] = field(default_factory=dict)
    part: tuple[int, int] | None = None


@dataclass(kw_only=True)
class Query(Call):
    question: Question
    answer: np.ndarray | int | None = None
    missing: list[tuple[int, int]] | None = None
    # What a stream had handed to its caller when it raised, if it had begun.
    fragment: np.ndarray | None = None


@dataclass
class Fault:
    """From the first blow until every victim is back."""

    kind: str
    victims: list[str]
    is_promised: bool
    began: float
    ended: float = math.inf

    def overlaps(self, call):
        return self.began <= call.ended and call.began <= self.ended


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    # Processes that died unasked, or would not start, on a disk that nobody had damaged.
    crashes: list[str] = field(default_factory=list)
    # The instants at which gateways were killed or frozen, rather than the outages that followed.
    gateway_blows: list[Fault] = field(default_factory=list)

    def only(self, kind):
        return [call for call in self.calls if isinstance(call, kind)]
