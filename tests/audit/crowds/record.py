"""What this night's batches ask for, and the calls that it writes down."""

from dataclasses import dataclass, field

import numpy as np

from skyweave import Match
from tests.audit.record import Call

CATALOG, REFERENCE = "detections", "galaxies"
ROWS_PER_BATCH = 4
ROW = np.dtype([("id", "i8"), ("ra", "f8"), ("dec", "f8"), ("mag", "f8")])
TABLES = {
    "near": Match(2, catalog=REFERENCE, columns="right_mag"),
    "wide": Match(200, catalog=REFERENCE, find="nearest", k=3, keep="left", columns="right_mag"),
    "hostless": Match(90, catalog=REFERENCE, keep="unmatched", where={"right": "mag < 20"}),
    "earlier": Match(15, catalog=CATALOG, columns="right_mag"),
}


@dataclass(kw_only=True)
class Submit(Call):
    """`is_forged` says that these are other rows under a key that was already acknowledged."""

    key: str
    rows: np.ndarray = field(repr=False)
    is_forged: bool = False
    # For each table, its rows as left id, right id, separation and the right side's magnitude.
    tables: dict[str, list[tuple]] = field(default_factory=dict, repr=False)


@dataclass(kw_only=True)
class Count(Call):
    rows: int = 0
    is_of_the_past: bool = False


@dataclass(kw_only=True)
class LastReading(Call):
    """`listed` and `followed` have the version and the key of each batch."""

    rows: np.ndarray | None = field(default=None, repr=False)
    listed: list[tuple] = field(default_factory=list, repr=False)
    followed: list[tuple] = field(default_factory=list, repr=False)
