"""The calls that this night's clients write down."""

from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa

import skyweave
from tests.audit.record import Call

CATALOG = "alerts"
RADIUS_ARCSEC = 4.0


@dataclass(kw_only=True)
class Send(Call):
    """An ingest with `evolve=True`, which is matched with its own catalog."""

    key: str
    table: pa.Table = field(repr=False)
    replaces: list[str]
    pairs: np.ndarray | None = field(default=None, repr=False)
    retracted_at: int | None = None
    is_direct: bool = False


@dataclass(kw_only=True)
class Withdraw(Call):
    """A retraction."""

    key: str


@dataclass(kw_only=True)
class Search(Call):
    """Of one batch, or of the whole catalog."""

    key: str | None = None
    at: int | None = None
    table: pa.Table | None = field(default=None, repr=False)


@dataclass(kw_only=True)
class ListBatches(Call):
    since: int | None
    batches: list[skyweave.Batch] = field(default_factory=list, repr=False)


@dataclass(kw_only=True)
class Follow(Call):
    """All that one iterator gave. If it `is_last`, it was read until it had every change."""

    since: int | None
    is_last: bool = False
    changes: list[skyweave.Change] = field(default_factory=list, repr=False)
