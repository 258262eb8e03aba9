"""A small pandas table is converted a type at a time, and comes out as pyarrow would make it."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.pandas_compat
import pytest


def frame(rows=7):
    steps = np.arange(rows)
    kinds = ["i1", "u2", "i4", "u8", "f4", "f8", "?", "f4", "i1"]
    numbers = {f"n{at}": (steps * (at + 1) % 5).astype(kind) for at, kind in enumerate(kinds)}
    return pd.DataFrame(
        {
            "word": [f"star {step}" for step in steps],
            "id": steps,
            "ra": 10 + steps / 100,
            "seen": pd.Timestamp("2026-01-01", tz="UTC") + pd.to_timedelta(steps, "s"),
            **numbers,
            "flux": np.where(steps % 2, np.nan, 1.5).astype("f4"),
            "count": pd.array([None if step % 3 else step for step in steps], "Int16"),
            "dec": steps / 100,
        }
    )


@pytest.mark.parametrize(
    "change",
    [
        lambda rows: rows,
        lambda rows: rows.iloc[::-2],
        lambda rows: rows.select_dtypes(["float", "int64"]),
        lambda rows: rows.iloc[:0].drop(columns="word"),
    ],
)
def test_it_is_the_same_batch_as_its_arrow_table(sky, name, change):
    rows = change(frame())
    table = pa.Table.from_pandas(rows, preserve_index=False)
    first = sky.ingest(name, rows, key="a")
    assert sky.ingest(name, table, key="a").version == first.version
    sky.ingest(f"{name}_arrow", table)
    ours, theirs = (sky.search(each).to_arrow().sort_by("id") for each in (name, f"{name}_arrow"))
    assert ours.equals(theirs, check_metadata=True)


def test_its_numbers_are_not_converted_one_column_at_a_time(sky, name, monkeypatch):
    rows, converted = frame(), []
    convert = pa.pandas_compat.dataframe_to_arrays
    monkeypatch.setattr(
        pa.pandas_compat,
        "dataframe_to_arrays",
        lambda given, *rest, **named: converted.extend(given) or convert(given, *rest, **named),
    )
    assert sky.ingest(name, rows).rows == 7
    assert converted == ["word", "seen", "count"]
