"""The right answers, from the separation of every row from every other."""

from collections import Counter

import numpy as np
import pytest


def vectors(table):
    ra, dec = (np.radians(np.asarray(table[column])) for column in ("ra", "dec"))
    return np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=-1)


def separations_arcsec(left, right):
    chords = np.linalg.norm(vectors(left)[:, None] - vectors(right)[None], axis=-1)
    return 3600 * np.degrees(2 * np.arcsin(np.minimum(chords / 2, 1)))


def match(left, right, radius, find="all", k=1, keep="matched", passing=None):
    """`(left_id, right_id, sep_arcsec)` rows. The same table on both sides is a self-match.

    `passing` says, for each left row and each right row, whether they may be a pair.
    """
    left_ids, right_ids = left["id"].to_pylist(), right["id"].to_pylist()
    apart = separations_arcsec(left, right)
    if left is right:
        np.fill_diagonal(apart, np.inf)
    if passing is not None:
        apart[~passing] = np.inf

    def nearest_first(distances, ids):
        near = np.flatnonzero(distances <= radius)
        return sorted(near, key=lambda row: (distances[row], ids[row], row))

    rows = []
    for i, left_id in enumerate(left_ids):
        partners = nearest_first(apart[i], right_ids)
        if find == "nearest":
            partners = partners[:k]
        if find == "mutual":
            partners = [j for j in partners[:1] if nearest_first(apart[:, j], left_ids)[0] == i]
        if not partners and keep != "matched":
            rows.append((left_id, None, None))
        if left is right and find == "all" and keep == "matched":
            partners = [
                j for j in partners if (left_id, i) < (right_ids[j], j) or np.isinf(apart[j, i])
            ]
        if keep != "unmatched":
            rows += [(left_id, right_ids[j], apart[i, j]) for j in partners]
    return rows


def id_pairs(table):
    """How often each `(left_id, right_id)` appears."""
    return Counter(zip(table["left_id"].to_pylist(), table["right_id"].to_pylist(), strict=True))


def assert_same(table, expected):
    """Pair for pair, with separations. It refuses to compare nothing with nothing."""
    assert expected
    assert id_pairs(table) == Counter(row[:2] for row in expected)
    order = [("left_id", "ascending"), ("right_id", "ascending"), ("sep_arcsec", "ascending")]
    found = table.sort_by(order)["sep_arcsec"].drop_null().to_pylist()
    wanted = [row[2] for row in sorted(row for row in expected if row[1] is not None)]
    assert found == pytest.approx(wanted, abs=1e-6)
