"""Stars that move, and their pairs by brute force. Nothing here is shared with the engine."""

import numpy as np
import pyarrow as pa
from scipy.sparse import coo_matrix
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

MAS = np.radians(1 / 3.6e6)
MOTION = {"epoch": "t", "pm": ("east", "north")}

# Both poles, the seam, a corner of three faces, and an ordinary place.
FIELDS = np.array([(0, 90), (0, -90), (0, 0), (90, 41.8103), (123, -17)])


def axes(ra, dec):
    ra, dec = np.radians(ra), np.radians(dec)
    out = np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], -1)
    east = np.stack([-np.sin(ra), np.cos(ra), 0 * ra], -1)
    return out, east, np.cross(out, east)


def stars(seed, count, speed=300.0, spread_arcsec=60, fast=(), fields=FIELDS):
    """Rows with epochs from 1990 to 2030. The first move at the `fast` speeds, in mas/yr."""
    rng = np.random.default_rng(seed)
    out, east, north = axes(*fields[rng.integers(len(fields), size=count)].T)
    x, y = rng.normal(0, spread_arcsec * 1000 * MAS, (2, count, 1))
    x, y, z = (out + x * east + y * north).T
    ra, dec = np.degrees(np.arctan2(y, x)) % 360, np.degrees(np.arctan2(z, np.hypot(x, y)))
    dec[-2:] = 90, -90
    speeds = speed * rng.lognormal(-1, 1.2, count)
    speeds[: len(fast)] = fast
    angle, row = rng.uniform(0, 2 * np.pi, count), np.arange(count)
    return pa.table(
        {
            "id": seed * 1_000_000 + row,
            "ra": ra,
            "dec": dec,
            "t": rng.uniform(1990, 2030, count),
            "east": pa.array(speeds * np.sin(angle), mask=row % 20 == 19),
            "north": np.where(row % 30 == 28, np.nan, speeds * np.cos(angle)),
        }
    )


def ring(seed, phase):
    """Rows 0.25 degrees apart, in no order, on a great circle that passes both poles."""
    around = np.random.default_rng(seed).permutation(np.arange(phase, 360, 0.25))
    still = stars(seed, len(around), speed=0).to_pydict()
    return pa.table(
        still | {"ra": np.where(around < 180, 0.0, 180.0), "dec": 90 - abs(180 - around)}
    )


def directions(table, years):
    """Where each row is in `years`, whose last axis runs over the rows, if it has any."""
    ra, dec, t, pm_east, pm_north = (
        table[column].to_numpy() for column in ("ra", "dec", "t", "east", "north")
    )
    out, east, north = axes(ra, dec)
    velocity = np.nan_to_num(pm_east[:, None] * east + pm_north[:, None] * north) * MAS
    moved = out + (years - t)[..., None] * velocity
    return moved / np.linalg.norm(moved, axis=-1, keepdims=True)


def seen(table, year):
    """A detection of each row in `year`. It has the row's id, and no motion."""
    x, y, z = directions(table, year).T
    ra, dec = np.degrees(np.arctan2(y, x)) % 360, np.degrees(np.arctan2(z, np.hypot(x, y)))
    return pa.table({"id": table["id"], "ra": ra, "dec": dec})


def separations(left, right, at_epoch):
    """The arcseconds between every left row and every right row."""
    left_t, right_t = left["t"].to_numpy(), right["t"].to_numpy()
    if at_epoch == "right":
        return separations(right, left, "left").T
    by_pair = {None: (left_t, right_t), "left": (left_t, left_t[:, None])}
    years = by_pair.get(at_epoch, (at_epoch, at_epoch))
    chords = directions(left, years[0])[:, None] - directions(right, years[1])
    return np.degrees(2 * np.arcsin(np.minimum(1, np.linalg.norm(chords, axis=-1) / 2))) * 3600


def expected(left, right, radius, at_epoch, find="all", k=None, keep="matched", passes=True):
    """The separation of each pair by its ids, or None for a row with no partner."""
    arcsec = np.where(passes, separations(left, right, at_epoch), np.inf)
    if left is right:
        arcsec[np.tril_indices(len(left)) if find == "all" else np.diag_indices(len(left))] = np.inf
    is_pair = arcsec <= radius
    if find != "all":
        is_pair &= arcsec <= np.sort(arcsec, axis=1)[:, [(k or 1) - 1]]
    if find == "mutual":
        is_pair &= arcsec <= arcsec.min(axis=0)
    ours, theirs = left["id"].to_pylist(), right["id"].to_pylist()
    pairs = {(ours[a], theirs[b]): arcsec[a, b] for a, b in np.argwhere(is_pair)}
    alone = {(ours[a], None): None for a in np.flatnonzero(~is_pair.any(axis=1))}
    return {"matched": pairs, "left": pairs | alone, "unmatched": alone}[keep]


def found(table):
    """The same for an answer, which must have no pair twice."""
    left, right, arcsec = (table[it].to_pylist() for it in ("left_id", "right_id", "sep_arcsec"))
    pairs = dict(zip(zip(left, right, strict=True), arcsec, strict=True))
    assert len(pairs) == len(table)
    return pairs


def check(table, wanted, tolerance_arcsec=1e-7):
    pairs = found(table)
    assert wanted
    assert pairs.keys() == wanted.keys()
    assert all(
        abs(pairs[ids] - arcsec) < tolerance_arcsec for ids, arcsec in wanted.items() if arcsec
    )


def groups_of(tables, radius, year=None):
    """The id and the size of each row's group, by its catalog and id. Older rows come first."""
    each = [directions(table, year or table["t"].to_numpy()) for table in tables.values()]
    points = np.concatenate(each)
    pairs = KDTree(points).query_pairs(2 * np.sin(radius * 500 * MAS), output_type="ndarray")
    links = coo_matrix((np.ones(len(pairs)), tuple(pairs.T)), shape=[len(points)] * 2)
    _, labels = connected_components(links, directed=False)
    _, earliest, sizes = np.unique(labels, return_index=True, return_counts=True)
    rows = [(name, row) for name, table in tables.items() for row in table["id"].to_pylist()]
    groups = zip(earliest[labels].tolist(), sizes[labels].tolist(), strict=True)
    return dict(zip(rows, groups, strict=True))


def groups_found(table):
    """The same for an answer, which must have no row twice."""
    assert table.column_names == ["catalog", "id", "group_id", "group_size"]
    groups = {row[:2]: row[2:] for row in zip(*table.to_pydict().values(), strict=True)}
    assert len(groups) == len(table)
    return groups
