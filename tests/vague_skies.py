"""Stars with errors, and their distances in sigma by brute force. The engine has no part."""

import numpy as np
import pyarrow as pa

from tests.moving_skies import MOTION, axes, directions, expected, separations

CIRCLES = {"error": "a"}
AXES = {"error": ("a", "b", "rho"), "pm_error": ("pm_a", "pm_b")}
ELLIPSES = {"ellipse": ("a", "b", "angle"), "pm_error": "pm_a"}


def with_errors(table, arcsec=0.5, vague=()):
    """Adds the columns of every form of error. The last rows have the `vague` errors."""
    rng, count = np.random.default_rng(table["id"][0].as_py()), len(table)
    major = arcsec * rng.lognormal(-0.5, 0.8, count)
    major[count - len(vague) :] = vague
    more = {
        "a": major,
        "b": major * rng.uniform(0.1, 1, count),
        "rho": rng.uniform(-0.95, 0.95, count),
        "angle": rng.uniform(-360, 360, count),
        "pm_a": rng.uniform(0, 30, count),
        "pm_b": rng.uniform(0, 30, count),
    }
    return pa.table(dict(zip(table.column_names, table.columns, strict=True)) | more)


def declaring(form, prefix=""):
    """The arguments that declare the motions and a form of errors."""
    return {prefix + name: value for name, value in (MOTION | form).items()}


def _covariances(table, form, years):
    """Each row's covariance in three dimensions, in square arcseconds."""
    a, b, rho, angle, t = (table[name].to_numpy() for name in ("a", "b", "rho", "angle", "t"))
    _, east, north = axes(table["ra"].to_numpy(), table["dec"].to_numpy())
    sine, cosine = np.sin(np.radians(angle))[:, None], np.cos(np.radians(angle))[:, None]
    if "ellipse" in form:
        terms = [(a, sine * east + cosine * north), (b, cosine * east - sine * north)]
    elif form["error"] == "a":
        terms = [(a, east), (a, north)]
    else:
        terms = [(a, east + (rho * b / a)[:, None] * north), (b * np.sqrt(1 - rho**2), north)]
    if "pm_error" in form:
        names = np.broadcast_to(form["pm_error"], 2).tolist()
        grown = [table[name].to_numpy() * (years - t) / 1000 for name in names]
        terms += zip(grown, (east, north), strict=True)
    return sum(np.einsum("n,ni,nj->nij", size**2, axis, axis) for size, axis in terms)


def agreements(left, right, forms, at_epoch):
    """`sep_sigma` of each left row with the right row in the same place, and the root of det C."""
    epochs = {"left": left["t"].to_numpy(), "right": right["t"].to_numpy()}
    years = epochs.values() if at_epoch is None else [epochs.get(at_epoch, at_epoch)] * 2
    sides = list(zip((left, right), forms, years, strict=True))
    ours, theirs = (directions(table, year) for table, _, year in sides)
    x, y, z = (ours + theirs).T
    _, *plane = axes(np.degrees(np.arctan2(y, x)), np.degrees(np.arctan2(z, np.hypot(x, y))))
    plane, chords = np.stack(plane, 1), theirs - ours
    summed = plane @ sum(_covariances(*side) for side in sides) @ plane.transpose(0, 2, 1)
    half = np.maximum(np.linalg.norm(chords, axis=-1, keepdims=True) / 2, 1e-300)
    offsets = plane @ (np.degrees(chords * np.arcsin(half) / half) * 3600)[..., None]
    squares = (offsets * np.linalg.solve(summed, offsets)).sum(axis=(1, 2))
    return np.sqrt(squares), np.sqrt(np.linalg.det(summed))


def sigmas(left, right, forms, at_epoch):
    """The same between every left row and every right row. Those beyond 20 may be infinite."""
    widest = [2 * table["a"].to_numpy() + 2 for table in (left, right)]
    a, b = np.nonzero(separations(left, right, at_epoch) < 20 * np.hypot.outer(*widest))
    every = np.full((2, len(left), len(right)), np.inf)
    every[:, a, b] = agreements(left.take(a), right.take(b), forms, at_epoch)
    return every


def within(left, right, distances, sigma, at_epoch, radius=648_000, **kind):
    """The pairs whose `distances` in sigma are small enough, as `expected` gives them."""
    return expected(left, right, radius, at_epoch, passes=distances <= sigma, **kind)


def places(pairs):
    """The left and the right row of each pair that has both."""
    whole = pairs.filter(pairs["right_id"].is_valid())
    return whole, *(whole[side].to_numpy() % 1_000_000 for side in ("left_id", "right_id"))


def known_sky(density, stars, sources, completeness, seed=0):
    """Vague sources and sharp stars in a square on the equator. Counterparts have the same id."""
    rng, half = np.random.default_rng(seed), np.sqrt(stars / density) / 2
    truth = rng.uniform(-half, half, (2, stars + sources))
    ours = np.arange(sources) + np.where(rng.random(sources) < completeness, 0, stars)

    def observed(ids, errors):
        x, y = truth[:, ids] + rng.normal(size=(2, len(ids))) * errors / 3600
        return pa.table({"id": ids, "ra": 180 + x, "dec": y, "e": errors})

    return observed(ours, rng.uniform(0.2, 2, sources)), observed(
        np.arange(stars), np.full(stars, 0.1)
    )
