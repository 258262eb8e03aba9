"""What the readers of the HTTP port and the writers of files sent and got."""

from dataclasses import dataclass, field

import numpy as np

from tests.audit.digests import Digest
from tests.audit.record import Call, Question, Record

# So long that only a call which hangs can reach it.
ENDLESS_SECONDS = 1200


@dataclass(kw_only=True)
class Fetch(Call):
    """One whole use of a client. There is an `answer` only if the client took it for whole."""

    way: str
    question: Question
    # None for Skyweave's own client, which knows them all.
    gateway: str | None
    answer: Digest | None = None
    # The count that came with the answer: returned by the call, or shown on the page.
    claimed_rows: int | None = None
    # It was given too little time or too low a MAXREC, or it was killed.
    may_fail: bool = False
    has_begun: bool = False
    # When its rows were held up on their way, or its job was at work.
    midways: list[tuple[float, float]] = field(default_factory=list)
    # What it left on the disk that should not be there.
    leftovers: list[str] = field(default_factory=list)
    # What is wrong with a HATS collection, apart from its rows.
    flaws: list[str] = field(default_factory=list)

    def was_midway_at(self, instant):
        return any(began <= instant <= ended for began, ended in self.midways)


@dataclass(kw_only=True)
class Job:
    id: str
    owner: str
    # The jobs that were listed to its owner.
    listed: list[str] = field(default_factory=list)
    # For each thing that a stranger tried, whether it was granted.
    intrusions: list[tuple[str, bool]] = field(default_factory=list)


@dataclass
class WebRecord(Record):
    upload: np.ndarray | None = None
    fetches: list[Fetch] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)
