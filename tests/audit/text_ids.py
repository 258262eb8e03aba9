"""Some catalogs' ids are sent as text, which sorts as the numbers in the record do."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

# So long that bounds which kept only the first bytes of an id could not tell two apart.
PREFIX = "Södra stjärnkatalogen, utgåva 9: "
_SIGN = np.uint64(2**63)


def are_in(catalog, life=0):
    """A name with `changing` in it comes back from each drop with the other type."""
    return "text_" in catalog or ("changing" in catalog and life % 2 == 1)


def spelt(ids):
    digits = pa.array(np.array(ids, np.int64).view(np.uint64) ^ _SIGN).cast(pa.string())
    return pc.binary_join_element_wise(PREFIX, pc.utf8_lpad(digits, 20, "0"), "")


def as_numbers(column):
    """A column of anything but text is left as it is."""
    if pa.types.is_integer(column.type) or pa.types.is_floating(column.type):
        return column
    numbers = pc.replace_substring(column, PREFIX, "").cast(pa.uint64())
    return pc.bit_wise_xor(numbers, pa.scalar(_SIGN)).cast(pa.int64(), safe=False)
