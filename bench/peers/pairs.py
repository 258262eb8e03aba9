"""Answers as (left ids, right ids): naming them by a checksum, and telling how two differ."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from bench.peers.files import CATALOGS, read, read_night
from bench.peers.sphere import unit_vectors

Pairs = tuple[np.ndarray, np.ndarray]

LISTED_PAIRS = 10


def concatenate(parts: Iterable[tuple]) -> tuple:
    """Join tuples of columns end to end."""
    return tuple(np.concatenate(column) for column in zip(*parts, strict=True))


def checksum(pairs: Pairs) -> str:
    """The sum of mix(mix(left) + right) modulo 2**64: blind to order, but not to repeats."""
    left, right = (ids.astype(np.uint64) for ids in pairs)
    return f"{int(_mix(_mix(left) + right).sum()):016x}"


def _mix(x):
    """The splitmix64 finaliser."""
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


def tally(pairs: Pairs) -> Counter:
    """How many times each (left id, right id) comes."""
    left, right = pairs
    return Counter(zip(left.tolist(), right.tolist(), strict=True))


def differences(sky: Path, expected: Pairs, found: Pairs) -> str:
    """Count the missed and the extra pairs, and list a few with their places and separations."""
    sources = [sky / name for name in CATALOGS] + [path for path, _ in read_night(sky)]
    ids, ra, dec = concatenate(map(read, sources))

    def locate(pair):
        left, right = (np.flatnonzero(ids == one) for one in pair)
        if not (len(left) and len(right)):
            return "an id that the sky does not hold"
        offset = unit_vectors(ra[left], dec[left]) - unit_vectors(ra[right], dec[right])
        arcsec = np.degrees(2 * np.arcsin(np.linalg.norm(offset) / 2)) * 3600
        return f"at ({ra[left[0]]:.6f}, {dec[left[0]]:.6f}), {arcsec:.9f} arcsec apart"

    wanted, got, lines = tally(expected), tally(found), []
    for fault, pairs in {"missed": wanted - got, "extra or repeated": got - wanted}.items():
        lines.append(f"{pairs.total():,} {fault}")
        lines += [f"  {pair}: {locate(pair)}" for pair in sorted(pairs)[:LISTED_PAIRS]]
    return "\n".join(lines)
