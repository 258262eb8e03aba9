"""Other people's tables, as the rows and pairs that the reference knows."""

import numpy as np

from tests.audit.digests import Digest
from tests.audit.reference import NO_PARTNER, PAIR
from tests.audit.rows import ROW


def as_array(columns, dtype):
    """A null becomes a value that no answer has."""
    array = np.empty(len(columns[0]), dtype)
    for name, column in zip(dtype.names, columns, strict=True):
        values = np.asarray(column).astype(dtype[name])
        array[name] = np.where(getattr(column, "mask", False), NO_PARTNER, values)
    return array


def digest(question, table):
    """Of astropy's or Arrow's table. xMatch gives the separation first, and then the two ids."""
    names = getattr(table, "colnames", None) or table.column_names
    columns = [table.columns[index] for index in range(len(names))]
    if names[0] == "angDist":
        columns = [*columns[1:3], columns[0]]
    dtype = PAIR if question.right else ROW
    return Digest.of(as_array(columns[: len(dtype)], dtype))
