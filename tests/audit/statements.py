"""Statements in SQL whose answers, all of whole numbers, can be worked out from a snapshot."""

from dataclasses import dataclass

import numpy as np

from tests.audit import reference

_NEAR = "separation_arcsec(a.ra, a.dec, b.ra, b.dec) <= {radius}"
_PAIRS = f"{{left}} a JOIN {{right}} b ON {_NEAR} AND a.id <> b.id WHERE {{region}}"


def _groups(keys, *values):
    """Each key, with how many rows have it and the sums of their values."""
    names, group = np.unique(keys, return_inverse=True)
    sums = np.zeros((1 + len(values), len(names)), np.int64)
    for total, each in zip(sums, [1, *values], strict=True):
        np.add.at(total, group, each)
    return [names.astype(np.int64), *sums]


def _totals(rows, _):
    return [[len(rows)], [rows["id"].sum()]]


def _histogram(rows, _):
    return _groups(np.floor(rows["mag"]), rows["id"])


def _brightest(rows, _):
    return [np.sort(rows, order="mag")["id"][:10]]


def _pairs(_, pairs):
    return [pairs["left_id"], pairs["right_id"]]


def _pair_sums(_, pairs):
    return _groups(pairs["left_id"] % 7, pairs["right_id"])


def _lonely(rows, pairs):
    return _totals(rows[~np.isin(rows["id"], pairs["left_id"])], pairs)


def _twice(rows, pairs):
    return [[len(rows)], [len(pairs)], [len(rows)], [len(rows)]]


SHAPES = {
    "totals": (_totals, "SELECT count(*) n, coalesce(sum(id), 0) ids FROM {left} a WHERE {region}"),
    "histogram": (
        _histogram,
        "SELECT CAST(floor(mag) AS BIGINT) bin, count(*) n, sum(id) ids"
        " FROM {left} a WHERE {region} GROUP BY bin",
    ),
    "brightest": (_brightest, "SELECT id FROM {left} a WHERE {region} ORDER BY mag LIMIT 10"),
    "pairs": (_pairs, f"SELECT a.id one, b.id other FROM {_PAIRS}"),
    "sorted pairs": (_pairs, f"SELECT a.id one, b.id other FROM {_PAIRS} ORDER BY one, other"),
    "pair sums": (
        _pair_sums,
        f"SELECT a.id % 7 bin, count(*) n, sum(b.id) ids FROM {_PAIRS} GROUP BY bin",
    ),
    "fed pair sums": (
        _pair_sums,
        "SELECT a.id % 7 bin, count(*) n, sum(b.id) ids"
        f" FROM (SELECT DISTINCT id, ra, dec FROM {{left}}) a JOIN {{right}} b ON {_NEAR}"
        " AND a.id <> b.id WHERE {region} GROUP BY bin",
    ),
    "lonely": (
        _lonely,
        "SELECT count(*) n, coalesce(sum(id), 0) ids FROM {left} a WHERE {region}"
        f" AND NOT EXISTS (SELECT 1 FROM {{right}} b WHERE {_NEAR} AND a.id <> b.id)",
    ),
    # A join reads its second side only when it has all of the first, so a batch may come between.
    "twice": (
        _twice,
        "WITH chosen AS (SELECT id FROM {left} a WHERE {region})"
        f" SELECT count(x.id) one, (SELECT count(*) FROM {_PAIRS}) pairs, count(y.id) other,"
        " count(*) n FROM chosen x FULL JOIN chosen y ON x.id = y.id",
    ),
}


@dataclass(frozen=True)
class Statement:
    shape: str
    left: str
    right: str
    radius_arcsec: float
    cone: tuple[float, float, float] | None = None
    at: int | None = None

    @property
    def is_a_join(self):
        return "{right}" in SHAPES[self.shape][1]

    @property
    def catalogs(self):
        return {self.left, self.right} if self.is_a_join else {self.left}

    @property
    def text(self):
        region = "in_cone(a.ra, a.dec, {}, {}, {})".format(*self.cone) if self.cone else "true"
        names = {"left": self.left, "right": self.right, "radius": self.radius_arcsec}
        return SHAPES[self.shape][1].format(region=region, **names)

    def answer(self, left, right):
        rows = reference.selected(left, self.cone, None)
        pairs = reference.pairs_within(rows, right, self.radius_arcsec) if self.is_a_join else None
        columns = SHAPES[self.shape][0](rows, pairs)
        return np.rec.fromarrays([np.asarray(each, np.int64) for each in columns])
