"""A slice of a table is its own rows, however its columns are nested and however it is sent."""

import numpy as np
import pyarrow as pa
import pytest

import skyweave

ROWS = 20
INNER = pa.struct({"number": pa.int64(), "flag": pa.bool_(), "text": pa.string()})
OUTER = pa.struct({"inner": INNER})


def inner(row):
    return None if row % 5 == 0 else {"number": row, "flag": row % 3 == 0, "text": "x" * row}


def outer(row):
    return None if row % 7 == 0 else {"inner": inner(row)}


def column(value_of, of):
    return pa.array([None if row % 6 == 0 else value_of(row) for row in range(ROWS)], of)


LONGER = pa.array(map(outer, range(ROWS + 3)), OUTER)
COLUMNS = {
    "structures": column(outer, OUTER),
    "deeper": column(lambda row: {"outer": outer(row)}, pa.struct({"outer": OUTER})),
    "fixed": column(lambda row: [inner(row), inner(row + 1)], pa.list_(INNER, 2)),
    "lists": column(lambda row: [outer(row)] * (row % 3), pa.list_(OUTER)),
    "maps": column(lambda row: [("key", outer(row))], pa.map_(pa.string(), OUTER)),
    "sliced_members": pa.StructArray.from_arrays([LONGER[3:]], ["outer"]),
    "sliced_items": pa.ListArray.from_arrays(range(ROWS + 1), LONGER[3:]),
    "dictionary": pa.DictionaryArray.from_arrays(pa.array(range(ROWS), "int8"), LONGER[3:]),
    "runs": pa.RunEndEncodedArray.from_arrays([2, 5, 12, ROWS], ["a", None, "b", "c"]),
}
POSITIONS = {"id": range(ROWS), "ra": np.arange(ROWS, dtype=float), "dec": np.zeros(ROWS)}
FORMS = {
    "table": lambda table: table,
    "batch": lambda table: table.to_batches()[0],
    "stream": lambda table: table.to_reader(max_chunksize=3),
}


def rows_of(result):
    return sorted(result.to_arrow().to_pylist(), key=lambda row: next(iter(row.values())))


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("kind", COLUMNS)
def test_a_slice_is_stored_matched_and_queried(sky, name, kind, form):
    table = pa.table(POSITIONS | {"x": COLUMNS[kind]}).slice(3, 11)
    sky.ingest(name, FORMS[form](table))
    assert rows_of(sky.search(name)) == table.to_pylist()
    pairs = sky.match(FORMS[form](table), name, 1, columns=["left_x"])
    assert [pair["left_x"] for pair in rows_of(pairs)] == table["x"].to_pylist()
    selected = sky.sql("SELECT * FROM t", tables={"t": FORMS[form](table)})
    assert rows_of(selected) == table.to_pylist()


@pytest.mark.parametrize("form", FORMS)
def test_a_column_that_makes_arrow_panic_raises_an_ordinary_error(sky, name, form):
    # Arrow for Rust panics as it slices the structures inside a union.
    union = pa.UnionArray.from_sparse(pa.array([0] * ROWS, "int8"), [COLUMNS["structures"]])
    table = pa.table(POSITIONS | {"x": union}).slice(3)
    with pytest.raises(skyweave.InvalidInput):
        sky.ingest(name, FORMS[form](table))
