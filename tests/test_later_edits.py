"""A lazy result is the answer for a table as it was when the call was made."""

import weakref

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from astropy.table import Table

from tests import brute_force
from tests.skies import crowds

LEFT, RIGHT = crowds(1), crowds(2)

# Each of these shares the memory of the arrays that it is given.
KINDS = {
    "dict": dict,
    "astropy": lambda columns: Table(columns, copy=False),
    "pandas": lambda columns: pd.DataFrame(columns, copy=False),
    "pyarrow": pa.table,
    "stream": lambda columns: pa.table(columns).to_reader(100),
}


def editable(table):
    return {name: np.array(table[name].to_pylist()) for name in table.column_names}


@pytest.mark.parametrize("kind", KINDS)
def test_a_match_does_not_see_later_edits_of_either_side(sky, kind):
    left, right = editable(LEFT), editable(RIGHT)
    pairs = sky.match(KINDS[kind](left), KINDS[kind](right), 2)
    left["dec"] *= 0.5
    right["id"] += 1
    brute_force.assert_same(pairs.to_arrow(), brute_force.match(LEFT, RIGHT, 2))


def test_a_statement_does_not_see_later_edits_inside_nested_columns(sky):
    numbers = np.arange(300)
    table = pa.table(
        {
            "lists": pa.ListArray.from_arrays([0, 1, 4], numbers),
            "pairs": pa.FixedSizeListArray.from_arrays(numbers[:4], 2),
            "structures": pa.StructArray.from_arrays([numbers[:2]], ["a"]),
            "categories": pa.DictionaryArray.from_arrays(np.int8([3, 1]), numbers),
        }
    )
    expected, result = table.to_pylist(), sky.sql("SELECT * FROM t", tables={"t": table})
    numbers += 10
    assert table.to_pylist() != expected
    assert result.to_arrow().to_pylist() == expected


def test_a_result_does_not_keep_the_callers_arrays_alive(sky):
    left = editable(LEFT)
    unused = weakref.ref(left["mag"])
    pairs = sky.match(left, RIGHT, 2)
    del left
    assert pairs.count() > 0
    assert unused() is None


@pytest.mark.parametrize("call", ["ingest", "submit", "sql"])
def test_a_stream_may_fill_the_same_arrays_for_each_batch(sky, name, call):
    ids, degrees = np.zeros(100, "int64"), np.zeros(100)
    lent = pa.record_batch({"id": ids, "ra": degrees, "dec": degrees})

    def chunks():
        for number in range(50):
            ids[:], degrees[:] = np.arange(100) + 100 * number, number
            yield lent

    stream = pa.RecordBatchReader.from_batches(lent.schema, chunks())
    if call == "ingest":
        sky.ingest(name, stream)
    if call == "submit":
        sky.submit(name, stream).result()
    uploads = {name: stream} if call == "sql" else {}
    rows = sky.sql(f"SELECT id, dec FROM {name} ORDER BY id", tables=uploads).to_arrow()
    assert rows.to_pylist() == [{"id": id, "dec": id // 100} for id in range(5000)]
