"""What this night's clients ask for, and the calls that they write down."""

from dataclasses import dataclass, field

import numpy as np
import pyarrow as pa

from tests.audit.record import Call

CATALOG, STARS, PRIVATE = "detections", "stars", "owner~targets"
OBJECT_ARCSEC, PAIR_ARCSEC = 1.0, 1.5
STAR_EPOCH, EPOCH = 2016.0, 2026.0
STAR_ERROR_ARCSEC, ERROR_ARCSEC, SIGMA = 0.3, 0.4, 4.0


@dataclass(kw_only=True)
class Send(Call):
    """`is_forged` says that these are other rows under a key that was already acknowledged."""

    key: str
    columns: dict[str, np.ndarray] = field(repr=False)
    is_forged: bool = False
    # The receipt's object ids and its pairs with the catalog itself and with the stars.
    objects: list[tuple[int, int]] | None = field(default=None, repr=False)
    pairs: dict[str, np.ndarray] = field(default_factory=dict, repr=False)


@dataclass(kw_only=True)
class Withdraw(Call):
    key: str


@dataclass(kw_only=True)
class Ask(Call):
    kind: str
    at: int | None = None
    cone: tuple[float, float, float] | None = None
    object_id: int | None = None
    answer: pa.Table | None = field(default=None, repr=False)


@dataclass(kw_only=True)
class Step(Call):
    """An attempt to create, share, unshare or drop the private table of so many rows."""

    verb: str
    rows: int


@dataclass(kw_only=True)
class Look(Call):
    """A look at the private table. Without `rows`, the user was told that there is none."""

    user: str
    way: str
    rows: int | None = None
