"""Everything that was sent, got and broken, in the order of one monotonic clock."""

import math
import time
import traceback
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tests.audit.conditions import Condition
from tests.audit.digests import Digest
from tests.audit.statements import Statement

PATIENT_SECONDS = 60
NO_ANSWER = ("Unavailable", "OutcomeUnknown")
FLOODER = "flooder"


@dataclass(frozen=True)
class Question:
    """A match or, with no `right`, a search. Each side is a catalog's name or uploaded rows."""

    left: str | np.ndarray
    right: str | np.ndarray | None = None
    radius_arcsec: float | None = None
    find: str = "all"
    k: int | None = None
    keep: str = "matched"
    cone: tuple[float, float, float] | None = None
    at: int | None = None
    allow_partial: bool = False
    reading: str = "table"
    # On the left rows and on the right ones.
    conditions: tuple[Condition | None, Condition | None] = (None, None)

    @property
    def catalogs(self):
        return {side for side in (self.left, self.right) if isinstance(side, str)}

    @property
    def is_a_self_match(self):
        return (
            isinstance(self.left, str) and isinstance(self.right, str) and self.left == self.right
        )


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
class Expire(Call):
    before: int


@dataclass(kw_only=True)
class OnCatalog(Call):
    catalog: str
    # How often this name had been dropped. Only the client that drops a name writes to it.
    life: int = 0


@dataclass(kw_only=True)
class OnBatch(OnCatalog):
    key: str

    @property
    def batch(self):
        return self.catalog, self.life, self.key


@dataclass(kw_only=True)
class Drop(OnCatalog):
    pass


@dataclass(kw_only=True)
class Retract(OnBatch):
    pass


@dataclass(kw_only=True)
class Lookup(OnBatch):
    """A call that may return a receipt. Without one, `version` is None."""

    row_count: int = 0
    parts_awaited: int = 0
    is_expired: bool = False
    is_direct: bool = False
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

    @property
    def was_served(self):
        """Whether its caller got the answer, or the beginning of it."""
        return self.error is None or self.fragment is not None


@dataclass(kw_only=True)
class Select(Call):
    """With neither an error nor an answer, its reader walked away. The operator has no `user`."""

    statement: Statement
    user: str | None = None
    is_by_flight: bool = False
    answer: Digest | None = None
    # The fingerprints of a stream's first rows.
    fragment: np.ndarray | None = None


@dataclass(kw_only=True)
class Listing(Call):
    user: str
    owners: dict[str, str] = field(default_factory=dict)


@dataclass(kw_only=True)
class Cancel(Call):
    user: str
    id: str
    owner: str


@dataclass(kw_only=True)
class Prepare(Call):
    """The making of a result that is to be saved."""

    source: Question | Statement


@dataclass(kw_only=True)
class OnSaved(Call):
    name: str
    life: int = 0

    @property
    def table(self):
        return self.name, self.life


@dataclass(kw_only=True)
class Save(OnSaved):
    prepared: Prepare


@dataclass(kw_only=True)
class Reread(OnSaved):
    at: int | None = None
    answer: Digest | None = None


@dataclass(kw_only=True)
class Discard(OnSaved):
    """The drop of a saved table."""


class Violation(NamedTuple):
    promise: str
    detail: str
    call: Call | None = None


@dataclass
class Fault:
    """From the first blow until every victim is back."""

    kind: str
    victims: list[str]
    is_promised: bool
    began: float
    ended: float = math.inf
    # The stretch in which it had its full force, and clients were given time to get on.
    held: tuple[float, float] | None = None

    def overlaps(self, call):
        return self.began <= call.ended and call.began <= self.ended


@dataclass
class Wait:
    """For something that the cluster must do by itself. If it never did, there is no end."""

    goal: str
    cause: str
    began: float
    ended: float = math.inf
    # What the cluster said of itself when the wait was given up.
    last_word: str = ""


@dataclass
class Health:
    """One asking of the cluster. If it did not answer, all but the instant is None."""

    instant: float
    healthy: bool | None = None
    steward: str | None = None
    endangered_segments: int | None = None
    answering_nodes: int | None = None


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)
    health: list[Health] = field(default_factory=list)
    # Processes that died unasked, or would not start.
    crashes: list[str] = field(default_factory=list)
    # The instants at which gateways were killed, frozen or cut off, not the outages that followed.
    gateway_blows: list[Fault] = field(default_factory=list)
    # For each sender that was struck in mid-visit, `kill` or the seconds of its pause.
    sender_blows: list[str | float] = field(default_factory=list)
    # The traceback, if the audit's own code raised and so ended the night early.
    breakdown: str | None = None
    # Adding this to an instant gives the Unix time, by which the processes' logs are stamped.
    unix_offset_seconds: float = field(default_factory=lambda: time.time() - time.monotonic())

    @contextmanager
    def noting_a_breakdown(self):
        """Records an exception instead of raising it, so that the calls before it are not lost."""
        try:
            yield
        except Exception:  # noqa: BLE001 (the checker reports it)
            self.breakdown = traceback.format_exc()

    def only(self, kind):
        return [call for call in self.calls if isinstance(call, kind)]
