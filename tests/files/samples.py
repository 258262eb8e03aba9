"""A table with every common kind of column, and ways to compare what others make of it."""

import subprocess

import numpy as np
import pyarrow as pa
from astropy.table import MaskedColumn, Table

DESCRIPTION = 'The star\'s motion, as <measured> & "corrected": ' + "at great length, " * 5 + "too"
MOTION = {"unit": "mas / yr", "ucd": "pos.pm", "description": DESCRIPTION}

# The middle row is null wherever it can be.
COLUMNS = {
    "id": (pa.string(), ["007", "J1234+5678 b", 'x,"y" <z>']),
    "ra": (pa.float64(), [0.1, 123.45678901234567, 359.9]),
    "dec": (pa.float64(), [-89.0, 1e-300, 45.0]),
    "note": (pa.string(), ["it's", None, "#3"]),
    "flag": (pa.bool_(), [True, False, True]),
    "byte": (pa.uint8(), [0, 128, 254]),
    "short": (pa.int16(), [-32767, None, 32767]),
    "int": (pa.int32(), [0, None, -5]),
    "long": (pa.int64(), [2**63 - 1, None, -(2**53) - 1]),
    "motion": (pa.float32(), [1.5, None, float("inf")]),
    "flux": (pa.float64(), [float("-inf"), None, 0.1]),
    "bands": (pa.list_(pa.float32(), 2), [[1.0, 2.0], [3.0, 4.0], [5.0, 6.5]]),
    "stamp": (pa.list_(pa.list_(pa.int32(), 3), 2), np.arange(18).reshape(3, 2, 3).tolist()),
    "epochs": (pa.list_(pa.float64()), [[1.0, 2.5, 3.0], [7.0], [4.0, 5.0]]),
}
METADATA = {"ra": {"unit": "deg"}, "motion": MOTION}
STARS = pa.table(
    {name: values for name, (_, values) in COLUMNS.items()},
    pa.schema(pa.field(name, of, metadata=METADATA.get(name)) for name, (of, _) in COLUMNS.items()),
)


def stars_in_astropy():
    table = Table()
    for name, (of, values) in COLUMNS.items():
        if pa.types.is_list(of):
            table[name] = np.array([np.ma.array(row, mask=False) for row in values], object)
            continue
        while pa.types.is_fixed_size_list(of):
            of = of.value_type
        mask = [value is None for value in values]
        filled = [values[0] if value is None else value for value in values]
        array = np.array(filled, str if of == pa.string() else of.to_pandas_dtype())
        table[name] = MaskedColumn(array, mask=mask) if any(mask) else array
    table["ra"].unit, table["motion"].unit = "deg", MOTION["unit"]
    table["motion"].description, table["motion"].meta["ucd"] = DESCRIPTION, MOTION["ucd"]
    return table


def values_of(table):
    """An astropy table as `to_pydict` would give it. Text formats have no null but the empty."""

    def plain(value):
        if value is np.ma.masked:
            return None
        value = value.tolist() if hasattr(value, "tolist") else value
        return None if isinstance(value, str) and not value else value

    return {name: [plain(value) for value in table[name]] for name in table.colnames}


def metadata_of(table, column):
    return {key.decode(): text.decode() for key, text in table.field(column).metadata.items()}


def stilts(*arguments):
    done = subprocess.run(["stilts", *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout + done.stderr
