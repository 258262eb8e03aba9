"""Skyweave stores sky catalogs and cross-matches them, exactly, anywhere on the sphere.

>>> import skyweave
>>> with skyweave.open(folder) as sky:
...     stars = {"id": [1, 2], "ra": [359.9999, 180.0], "dec": [0.0, 45.0]}
...     visit = {"id": [71, 72], "ra": [0.0001, 90.0], "dec": [0.0, 0.0]}
...     stored = sky.ingest("stars", stars)
...     receipt = sky.ingest("detections", visit, key="visit-42", match="stars", radius=1.0)
>>> receipt.matches["stars"].select(["left_id", "right_id"]).to_pylist()
[{'left_id': 71, 'right_id': 1}]
"""

from skyweave._native import VERSION
from skyweave.association import Associate
from skyweave.errors import (
    Cancelled,
    Conflict,
    Denied,
    Error,
    InvalidInput,
    NotFound,
    OutcomeUnknown,
    Unavailable,
)
from skyweave.matches import Match
from skyweave.matching import match
from skyweave.opening import connect, open
from skyweave.partitions import Partition
from skyweave.priors import Prior
from skyweave.records import Batch, Catalog, Catalogs, Change, Export, Receipt, RunningQuery
from skyweave.region_sets import Within
from skyweave.regions import MOC, Box, Cone, Polygon, Region
from skyweave.result import Result
from skyweave.sky import Sky
from skyweave.spaces import EVERYONE, Space

__version__: str = VERSION

__all__ = [
    "EVERYONE",
    "MOC",
    "Associate",
    "Batch",
    "Box",
    "Cancelled",
    "Catalog",
    "Catalogs",
    "Change",
    "Cone",
    "Conflict",
    "Denied",
    "Error",
    "Export",
    "InvalidInput",
    "Match",
    "NotFound",
    "OutcomeUnknown",
    "Partition",
    "Polygon",
    "Prior",
    "Receipt",
    "Region",
    "Result",
    "RunningQuery",
    "Sky",
    "Space",
    "Unavailable",
    "Within",
    "connect",
    "match",
    "open",
]
