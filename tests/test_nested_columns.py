"""Arrays and structures inside a column keep their nulls, their units and every digit."""

import astropy.units as u
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from astropy.table import Column, MaskedColumn, Table
from astropy.utils.masked import Masked

from skyweave import Conflict, InvalidInput

# A double cannot hold this number.
LONG = 6_917_529_027_641_081_857


def read(sky, table):
    return sky.sql("SELECT * FROM t", tables={"t": table})


def objects(rows):
    return np.fromiter(rows, object)


HOLDERS = {
    "dict of lists": lambda rows: {"x": rows},
    "dict of series": lambda rows: {"x": pd.Series(objects(rows))},
    "astropy": lambda rows: Table({"x": objects(rows)}),
    "pandas": lambda rows: pd.DataFrame({"x": objects(rows)}),
}


@pytest.mark.parametrize("holder", HOLDERS)
@pytest.mark.parametrize("masked", [np.ma.array, MaskedColumn, Masked])
def test_the_masks_of_arrays_of_any_length_become_nulls(sky, holder, masked):
    rows = [[7], None, masked(np.array([LONG, -999, 3]), mask=[0, 1, 0]), np.array([4, 5])]
    found = read(sky, HOLDERS[holder](rows)).to_arrow()["x"].to_pylist()
    assert found == [[7], None, [LONG, None, 3], [4, 5]]


def test_masks_are_found_at_any_depth(sky):
    curve = np.ma.array([1, -999], mask=[0, 1])
    rows = [None, {"band": "g", "curves": [None, curve]}, {"band": "r"}]
    assert read(sky, {"x": rows}).to_arrow()["x"].to_pylist() == [
        None,
        {"band": "g", "curves": [None, [1, None]]},
        {"band": "r", "curves": None},
    ]


def test_masks_are_found_in_a_column_with_several_arrays_in_each_row(sky):
    curves = objects([np.ma.array([1, -999], mask=[0, 1]), np.array([2])]).reshape(1, 2)
    assert read(sky, {"x": curves}).to_arrow()["x"].to_pylist() == [[[1, None], [2]]]


def test_a_masked_row_hides_its_whole_array(sky):
    rows = objects([np.ma.array([1, 2], mask=[1, 0]), np.ma.array([3], mask=[1]), np.array([4])])
    table = Table({"x": MaskedColumn(rows, mask=[1, 0, 0])})
    assert read(sky, table).to_arrow()["x"].to_pylist() == [None, [None], [4]]


@pytest.mark.parametrize("holder", HOLDERS)
def test_the_unit_that_all_rows_share_is_the_columns(sky, holder):
    found = read(sky, HOLDERS[holder]([[1.0, 2.0] * u.mJy, None, [3.0] * u.mJy])).to_astropy()
    assert found["x"].unit == u.mJy
    assert list(found["x"][0]) == [1, 2]


@pytest.mark.parametrize(
    "column",
    [
        [[1.0, 2.0] * u.m, [1.0] * u.km],
        [[1.0, 2.0] * u.m, [1.0]],
        Column(objects([[1.0, 2.0] * u.m, [1.0] * u.m]), unit=u.km),
        [{"height": [1.0] * u.m}],
    ],
    ids=["two units", "a row with none", "not the column's", "in a structure"],
)
def test_units_that_one_label_cannot_hold_are_refused(sky, column):
    with pytest.raises(InvalidInput, match=r"column 'x'.* unit"):
        read(sky, {"x": column})


NESTED = {
    "list": (pa.array([[LONG, None], None, []]), [0]),
    "fixed list": (pa.array([[LONG, 1], None], pa.list_(pa.int64(), 2)), [0]),
    "structure": (pa.array([{"a": LONG}, {"a": None}, None]), ["a"]),
    "list of lists": (pa.array([[None, [None, LONG]], None]), [1, 1]),
    "list of structures": (pa.array([[{"a": [LONG, None]}, None]]), [0, "a", 0]),
    "map": (pa.array([[("a", LONG), ("b", None)]], pa.map_(pa.string(), pa.int64())), [0, 1]),
}


@pytest.mark.parametrize("method", ["to_pandas", "to_astropy"])
@pytest.mark.parametrize("kind", NESTED)
def test_nested_integers_beside_nulls_keep_every_digit(sky, kind, method):
    column, steps = NESTED[kind]
    found = getattr(read(sky, {"x": column}), method)()["x"][0]
    for step in steps:
        found = found[step]
    assert int(found) == LONG


def test_lists_with_nulls_survive_a_trip_through_astropy(sky):
    table = pa.table({"x": [[1, None, LONG], None, [], [4]], "y": [[0.5, None], [], None, [1.5]]})
    assert read(sky, read(sky, table).to_astropy()).to_arrow() == table


MEMBERS = pa.struct({"a": pa.int64(), "b": pa.int64()})
BOTH_NULL = {"a": None, "b": None}


@pytest.mark.parametrize(
    ("kind", "first", "second"),
    [
        (pa.struct({"a": pa.int64()}), [None, None], [{"a": None}, None]),
        (pa.struct({"inner": MEMBERS}), [None, None], [{"inner": None}, None]),
        (pa.list_(pa.struct({"a": pa.int64()})), [[None], None], [[{"a": None}], None]),
        (MEMBERS, [None, BOTH_NULL], [BOTH_NULL, None]),
        (pa.struct({"a": pa.null()}), [None, {"a": None}], [{"a": None}, None]),
    ],
)
def test_a_key_tells_a_null_structure_from_one_of_nulls(sky, name, kind, first, second):
    def row(x, y):
        return {
            "id": [1],
            "ra": [1],
            "dec": [1],
            "x": pa.array([x], kind),
            "y": pa.array([y], kind),
        }

    receipt = sky.ingest(name, row(*first), key="visit")
    assert sky.ingest(name, row(*first), key="visit") == receipt
    with pytest.raises(Conflict):
        sky.ingest(name, row(*second), key="visit")


def test_a_field_of_a_null_structure_is_null(sky, stored):
    fits = [{"mag": 18.0, "best": {"n": 1}}, None, {"mag": 20.0, "best": None}]
    rows = pa.table({"id": [1, 2, 3], "ra": [1.0, 2.0, 3.0], "dec": [0.0] * 3, "fit": fits})
    catalog = stored(rows)
    for table in (catalog, "upload"):
        text = f"SELECT fit.mag AS mag, t.fit.best.n AS n FROM {table} t ORDER BY id"
        found = sky.sql(text, tables={"upload": rows}).to_arrow().to_pydict()
        assert found == {"mag": [18, None, 20], "n": [1, None, None]}
    text = f"SELECT avg(fit.mag) AS mean FROM {catalog}"
    assert sky.sql(text).to_arrow().to_pydict() == {"mean": [19]}
    assert sky.search(catalog, where="fit.mag < 19").to_arrow()["id"].to_pylist() == [1]


def test_groups_are_sorted_by_the_field_that_is_meant(sky):
    text = "SELECT last, fit.n FROM t GROUP BY last, fit ORDER BY 2 DESC"
    rows = pa.table({"fit": [{"n": n} for n in (1, 3, 2)], "last": [{"n": -n} for n in (1, 3, 2)]})
    assert sky.sql(text, tables={"t": rows}).to_arrow().column(1).to_pylist() == [3, 2, 1]


@pytest.mark.parametrize("nest", [lambda x: [1.0, x], lambda x: {"x": x}, lambda x: [{"x": x}]])
def test_zeros_and_nans_are_equal_inside_a_list_or_a_structure_too(sky, nest):
    values = pa.array([*map(nest, [0.0, -0.0, np.nan, -np.nan]), None])
    text = "SELECT count(*) AS n FROM t GROUP BY v ORDER BY n"
    found = sky.sql(text, tables={"t": pa.table({"v": values})}).to_arrow()
    assert found["n"].to_pylist() == [1, 2, 2]


# A null inside a value comes last, as it does by itself.
IN_ORDER = {
    "structs": [{"mag": 1.0, "n": 9}, {"mag": 1.0, "n": None}, {"mag": None, "n": 0}],
    "lists": [[1.0, 2.0], [1.0, None], [None, 0.0]],
}


@pytest.mark.parametrize("kind", IN_ORDER)
def test_the_least_and_the_greatest_struct_or_list_are_those_of_order_by(sky, stored, kind):
    low, middle, high = IN_ORDER[kind]
    places = {"id": range(5), "ra": [1.0] * 5, "dec": [0.0] * 5}
    stars = stored(places | {"x": pa.array([high, low, None, middle, high])})

    def ask(text):
        rows = sky.sql(text.format(f'"{stars}"')).to_arrow()
        return [column.to_pylist() for column in rows.columns]

    assert ask("SELECT x FROM {} ORDER BY x") == [[low, middle, high, high, None]]
    assert ask("SELECT min(x), max(x) FROM {}") == [[low], [high]]
    assert ask("SELECT min(x), max(x) FROM {} GROUP BY id % 2 ORDER BY id % 2") == [
        [high, low],
        [high, middle],
    ]
    assert ask("SELECT min(x) FROM {} WHERE id = 2") == [[None]]
    assert ask("SELECT min(x) OVER (ORDER BY id ROWS 1 PRECEDING) FROM {} ORDER BY id") == [
        [high, low, low, middle, middle]
    ]
    assert ask("SELECT x FROM {} ORDER BY x NULLS FIRST LIMIT 3") == [[None, low, middle]]
    halves = "(SELECT * FROM {0} WHERE id = 3 UNION ALL SELECT * FROM {0} WHERE id = 1)"
    assert ask(f"SELECT first_value(id ORDER BY x), last_value(id ORDER BY x) FROM {halves}") == [
        [1],
        [3],
    ]
    pairs = "FROM {0} a, {0} b WHERE b.id = 3 ORDER BY a.id"
    assert ask(f"SELECT a.x < b.x, least(a.x, b.x), greatest(a.x, b.x) {pairs}") == [
        [False, True, None, False, False],
        [middle, low, middle, middle, middle],
        [high, middle, middle, middle, high],
    ]


def test_a_window_in_the_order_of_lists_has_a_null_inside_one_for_the_greatest(sky):
    table = {"x": pa.array([None, *IN_ORDER["lists"]])}
    found = sky.sql(
        "SELECT count(*) OVER (ORDER BY x DESC NULLS LAST) AS n FROM t ORDER BY x",
        tables={"t": table},
    )
    assert found.to_arrow()["n"].to_pylist() == [3, 2, 1, 4]


def test_a_window_in_the_order_of_structs_has_equal_ones_for_peers(sky):
    low, middle, high = IN_ORDER["structs"]
    table = {"id": range(6), "x": pa.array([high, None, low, middle, low, None])}
    windows = {
        "rank() OVER (ORDER BY x)": [4, 5, 1, 3, 1, 5],
        "count(*) OVER (ORDER BY x)": [4, 6, 2, 3, 2, 6],
        "count(*) OVER (ORDER BY x DESC, id)": [3, 1, 5, 4, 6, 2],
        "count(*) OVER (PARTITION BY id % 2 ORDER BY x)": [3, 3, 2, 1, 2, 3],
        "sum(id) OVER (ORDER BY x RANGE BETWEEN CURRENT ROW AND CURRENT ROW)": [0, 6, 6, 3, 6, 6],
    }
    found = sky.sql(f"SELECT {', '.join(windows)} FROM t ORDER BY id", tables={"t": table})
    assert [column.to_pylist() for column in found.to_arrow().columns] == list(windows.values())


@pytest.mark.parametrize(
    ("low", "high", "kind"),
    [
        (b"a", b"b", pa.binary()),
        (b"a", b"b", pa.binary(1)),
        (b"a", b"b", pa.dictionary(pa.int32(), pa.binary())),
        (1, 2, pa.duration("s")),
        (1, 2, pa.time32("s")),
        ((0, 1, 0), (0, 2, 0), pa.month_day_nano_interval()),
    ],
    ids=str,
)
def test_a_window_may_be_in_the_order_of_bytes_spans_or_times_of_day(sky, low, high, kind):
    table = {"id": range(4), "x": pa.array([high, low, high, None], kind)}
    statement = "SELECT rank() OVER (ORDER BY x), count(*) OVER (ORDER BY x) FROM t ORDER BY id"
    found = sky.sql(statement, tables={"t": table}).to_arrow()
    assert [column.to_pylist() for column in found.columns] == [[2, 1, 2, 4], [3, 1, 3, 4]]


def test_an_order_may_name_a_column_though_a_field_is_selected_under_its_name(sky):
    table = {"id": [2, 1], "fit": [{"id": 5}, {"id": 6}]}
    found = sky.sql("SELECT fit.id AS id FROM t ORDER BY t.id", tables={"t": table})
    assert found.to_arrow().to_pydict() == {"id": [6, 5]}


def test_a_field_is_not_taken_for_a_column_of_a_table_that_has_its_structs_name(sky):
    tables = {"o": pa.table({"fit": [{"id": 1}]}), "fit": {"id": [2]}}
    assert (
        sky.sql("SELECT o.fit.id AS n FROM o, fit f", tables=tables).to_arrow()["n"][0].as_py() == 1
    )
    with pytest.raises(InvalidInput, match="both a struct and a table"):
        sky.sql("SELECT o.fit.id FROM o, fit", tables=tables).to_arrow()


@pytest.mark.parametrize("nest", [lambda x: {"t": x}, lambda x: [{"a": {"t": x}}]])
def test_a_time_in_a_structure_comes_to_pandas_with_its_nanoseconds(sky, nest):
    for value in pd.Timestamp("2024-06-01 04:00:00.000000001"), pd.Timedelta(1):
        unit = pa.timestamp("ns") if isinstance(value, pd.Timestamp) else pa.duration("ns")
        kind = pa.array([nest(pa.scalar(value, unit))]).type
        table = pa.table({"s": pa.array([nest(value), None], kind)})
        found = sky.sql("SELECT * FROM t", tables={"t": table}).to_pandas()["s"]
        assert repr(list(found)) == repr([nest(value), None])
