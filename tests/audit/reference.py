"""What an answer must be, by k-d tree. HEALPix appears only to read `missing`."""

import astropy.units as u
import mocpy
import numpy as np
from scipy.spatial import KDTree

from tests.audit.rows import vectors

PAIR = np.dtype([("left_id", "i8"), ("right_id", "i8"), ("sep_arcsec", "f8")])
# What the record holds in place of the nulls of a left row with no partner.
NO_PARTNER = -1
SEPARATION_TOLERANCE_ARCSEC = 1e-6


def _tree(rows):
    return KDTree(vectors(rows["ra"], rows["dec"]), balanced_tree=False, compact_nodes=False)


def _chord(angle_deg):
    return 2 * np.sin(np.radians(angle_deg) / 2)


def pairs_within(left, right, radius_arcsec):
    """Every pair but those of a row with itself."""
    chord = _chord(radius_arcsec / 3600)
    near = _tree(left).sparse_distance_matrix(_tree(right), chord, output_type="ndarray")
    pairs = np.empty(len(near), PAIR)
    pairs["left_id"], pairs["right_id"] = left["id"][near["i"]], right["id"][near["j"]]
    pairs["sep_arcsec"] = np.degrees(2 * np.arcsin(near["v"] / 2)) * 3600
    return pairs[pairs["left_id"] != pairs["right_id"]]


def once_each(pairs):
    return pairs[pairs["left_id"] < pairs["right_id"]]


def _nearest(pairs, k, side="left_id", other="right_id"):
    pairs = pairs[np.lexsort((pairs[other], pairs["sep_arcsec"], pairs[side]))]
    return pairs[np.arange(len(pairs)) - np.searchsorted(pairs[side], pairs[side]) < k]


def selected(rows, cone, missing):
    if cone:
        offsets = vectors(rows["ra"], rows["dec"]) - vectors(*cone[:2])
        rows = rows[np.linalg.norm(offsets, axis=1) <= _chord(cone[2])]
    if missing and len(rows):
        sky = mocpy.MOC.from_depth29_ranges(29, np.array(missing, dtype=np.uint64))
        rows = rows[~sky.contains_lonlat(rows["ra"] * u.deg, rows["dec"] * u.deg)]
    return rows


def answer(question, left, right, missing):
    left, right = (
        rows[condition.holds(rows)] if condition else rows
        for rows, condition in zip((left, right), question.conditions, strict=True)
    )
    chosen = selected(left, question.cone, missing)
    if question.right is None:
        return chosen
    if question.find == "mutual":
        pairs = pairs_within(left, right, question.radius_arcsec)
        pairs = np.intersect1d(_nearest(pairs, 1), _nearest(pairs, 1, "right_id", "left_id"))
        pairs = pairs[np.isin(pairs["left_id"], chosen["id"])]
    else:
        pairs = pairs_within(chosen, right, question.radius_arcsec)
    if question.find == "nearest":
        pairs = _nearest(pairs, question.k)
    elif question.is_a_self_match:
        pairs = once_each(pairs) if question.keep == "matched" else pairs
    if question.keep == "matched":
        return pairs
    lone_ids = np.setdiff1d(chosen["id"], pairs["left_id"])
    lone = np.full(len(lone_ids), NO_PARTNER, PAIR)
    lone["left_id"] = lone_ids
    return lone if question.keep == "unmatched" else np.concatenate([pairs, lone])


def among(expected, fragment):
    """The expected rows that a fragment names, so that any it adds or repeats is a difference."""
    ids = [name for name in expected.dtype.names if name.endswith("id")]
    named = set(fragment[ids].tolist())
    return expected[np.array([each in named for each in expected[ids].tolist()], bool)]


def difference(got, expected):
    """In words, or None if there is none. `got` is rows, pairs or their count."""
    if isinstance(got, int):
        return None if got == len(expected) else f"counted {got} of {len(expected)}"
    exact = [name for name in expected.dtype.names if name != "sep_arcsec"]
    got, expected = (
        each[np.lexsort([each[name] for name in reversed(exact)])] for each in (got, expected)
    )
    if not np.array_equal(got[exact], expected[exact]):
        ours, theirs = set(expected[exact].tolist()), set(got[exact].tolist())
        lacks, adds = sorted(ours - theirs)[:3], sorted(theirs - ours)[:3]
        return f"{len(got)} rows for {len(expected)}, lacking {lacks} and adding {adds}"
    if expected.dtype == PAIR:
        errors = abs(got["sep_arcsec"] - expected["sep_arcsec"])
        if not (errors <= SEPARATION_TOLERANCE_ARCSEC).all():
            return f"a separation is off by {errors.max()} arcsec"
    return None
