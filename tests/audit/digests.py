"""What is kept of answers that are too many and too large to keep."""

from typing import NamedTuple

import numpy as np

# Rounding moves a sum over a million separations by far less, and a wrong row by far more.
SEPARATIONS_TOLERANCE_ARCSEC = 1e-3


def fingerprints(rows):
    """A number for each row, from all its columns in their order, but for the separation."""
    prints = np.ones(len(rows), np.uint64)
    for name in rows.dtype.names:
        if name != "sep_arcsec":
            prints = (prints ^ rows[name].view(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
            prints ^= prints >> np.uint64(29)
    return prints


class Digest(NamedTuple):
    """The same in whatever order the rows come."""

    row_count: int
    fingerprint: int
    separations_arcsec: float = 0

    @classmethod
    def of(cls, rows):
        prints = fingerprints(rows)
        if "sep_arcsec" not in rows.dtype.names:
            return cls(len(rows), int(prints.sum()))
        # Weighted, so that two rows cannot swap their separations.
        weights = 1 + prints / 2**64
        return cls(len(rows), int(prints.sum()), float((weights * rows["sep_arcsec"]).sum()))

    def agrees_with(self, other):
        error_arcsec = abs(self.separations_arcsec - other.separations_arcsec)
        return self[:2] == other[:2] and error_arcsec <= SEPARATIONS_TOLERANCE_ARCSEC
