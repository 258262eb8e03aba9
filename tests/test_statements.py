"""`sky.sql` gives a result like any other, but one that may have an order."""

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

import skyweave
from tests import brute_force
from tests.skies import all_sky, crowds

# Enough for several replies, row groups and threads.
MANY, STARS, TARGETS = all_sky(1, 1_200_000), crowds(1), crowds(2, first_id=10_000)


@pytest.fixture(scope="module")
def stars(stored):
    return stored(STARS)


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("ordered")) as sky:
        sky.ingest("many", MANY)
        yield sky.sql("SELECT id, mag FROM many ORDER BY mag DESC")


def written(read, name):
    return lambda result, folder: result.write(folder / name) and read(folder / name)


READINGS = {
    "batches": lambda result, _: pa.Table.from_batches(result.batches()),
    "to_arrow": lambda result, _: result.to_arrow(),
    "stream": lambda result, _: pa.RecordBatchReader.from_stream(result).read_all(),
    "parquet": written(pyarrow.parquet.read_table, "rows.parquet"),
    "csv": written(pyarrow.csv.read_csv, "rows.csv"),
}


@pytest.mark.parametrize("way", READINGS)
def test_an_order_survives_every_way_of_reading(ordered, way, tmp_path):
    expected = MANY.sort_by([("mag", "descending")])["id"]
    assert READINGS[way](ordered, tmp_path)["id"].equals(expected)


@pytest.mark.parametrize("given", [TARGETS, TARGETS.to_pandas(), "stream", "path"], ids=type)
def test_any_table_can_be_named_and_read_twice(sky, stars, given, tmp_path):
    if isinstance(given, str):
        pyarrow.parquet.write_table(TARGETS, tmp_path / "t.parquet")
        given = TARGETS.to_reader(100) if given == "stream" else tmp_path / "t.parquet"
    pairs = sky.sql(
        f"""SELECT t.id AS left_id, s.id AS right_id,
                   separation_arcsec(t.ra, t.dec, s.ra, s.dec) AS sep_arcsec
            FROM targets t JOIN {stars} s ON separation_arcsec(t.ra, t.dec, s.ra, s.dec) <= 3""",
        tables={"unused": STARS, "targets": given},
    )
    expected = brute_force.match(TARGETS, STARS, 3)
    brute_force.assert_same(pairs.to_arrow(), expected)
    assert pairs.count() == len(expected)


def test_a_statement_keeps_its_version_and_can_ask_an_older_one(sky, name):
    first = sky.ingest(name, STARS).version
    text = f"SELECT count(*) AS n FROM {name}"
    lazy = sky.sql(text)
    sky.ingest(name, TARGETS)
    counts = [lazy, sky.sql(text, at=first), sky.sql(text)]
    assert [each.to_arrow()["n"].to_pylist() for each in counts] == [[700], [700], [1400]]


@pytest.mark.parametrize(
    ("argument", "value"),
    [("text", None), ("tables", [STARS]), ("tables", {7: STARS}), ("tables", {"t": 7}), ("at", -1)],
)
def test_sql_refuses(sky, argument, value):
    with pytest.raises(skyweave.InvalidInput, match=rf"\b{argument}\b.* is .*; "):
        sky.sql(**{"text": "SELECT 1", argument: value})


@pytest.mark.parametrize("keys", ["band, band, mag", "band, CAST(band AS BIGINT) DESC, mag"])
def test_a_repeated_sort_key_does_not_hide_the_next(sky, keys):
    ids = range(40)
    rows = {"id": ids, "band": [it % 3 for it in ids], "mag": [(it + 5) * 7 % 40 for it in ids]}
    order = sorted(ids, key=lambda it: (rows["band"][it], rows["mag"][it]))
    firsts = [next(it for it in order if it % 3 == band) for band in range(3)]
    for text, wanted in {
        f"SELECT first_value(id ORDER BY {keys}) FROM t": order[:1],
        f"SELECT last_value(id ORDER BY {keys}) FROM t": order[-1:],
        f"SELECT array_agg(id ORDER BY {keys}) FROM t": [order],
        f"SELECT DISTINCT ON (band) id FROM t ORDER BY {keys}": firsts,
        f"SELECT first_value(id ORDER BY {keys}) FROM t GROUP BY band ORDER BY band": firsts,
    }.items():
        assert sky.sql(text, tables={"t": rows}).to_arrow().column(0).to_pylist() == wanted, text


@pytest.mark.parametrize("kind", [pa.time32("s"), pa.time32("ms"), pa.time64("us")], ids=str)
def test_times_of_day_are_compared_in_any_unit(sky, kind):
    rows = {"id": [1, 2], "ut": pa.array([3 * 3600, 23 * 3600], pa.time32("s")).cast(kind)}
    for test in [
        "ut > TIME '12:00:00'",
        "ut IN (TIME '23:00:00', TIME '03:00:00.0000001')",
        "ut BETWEEN TIME '04:00:00' AND TIME '23:00:00'",
        "TIME '23:00:00' = ut",
    ]:
        found = sky.sql(f"SELECT id FROM t WHERE {test}", tables={"t": rows}).to_arrow()
        assert found["id"].to_pylist() == [2], test
