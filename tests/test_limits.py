"""The limits on a table's rows, on what it says of its columns, and on a region."""

import numpy as np
import pyarrow as pa
import pytest
from astropy.coordinates import Latitude, Longitude
from cdshealpix import lonlat_to_healpix

import skyweave
from tests.skies import all_sky

MIB = 1 << 20


def field(rows, **columns):
    places = 40 + np.arange(rows) / 1e6
    return pa.table({"id": np.arange(rows), "ra": places, "dec": places, **columns})


def described(columns, length):
    table = field(1, **{f"c{number}": [1] for number in range(columns)})
    metadata = {"description": "d" * length}
    return table.cast(pa.schema(column.with_metadata(metadata) for column in table.schema))


TOO_LARGE = {
    "a name": (lambda: field(1, **{"n" * 1025: [1]}), "rename it"),
    "a description": (lambda: described(1, 17_000), "metadata of column 'id'.*shorten"),
    "all descriptions": (lambda: described(200, 16_000), "2 MiB in all"),
    "a name in a record": (lambda: field(1, x=[{"n" * 3 * MIB: 1}]), "2 MiB in all"),
    "a row": (lambda: field(3, x=["", "", "x" * 9 * MIB]), "row 2: .*8 MiB.*column 'x'"),
    "a row of two values": (lambda: field(1, x=["x" * 5 * MIB], y=[b"y" * 4 * MIB]), "column 'x'"),
}


@pytest.mark.parametrize("what", TOO_LARGE)
def test_what_is_too_large_is_refused_at_each_entrance(sky, name, what):
    make, remedy = TOO_LARGE[what]
    table = make()
    for call in [
        lambda: sky.ingest(name, table),
        lambda: sky.match(table, field(1), 1, columns="*").to_arrow(),
        lambda: sky.sql("SELECT * FROM t", tables={"t": table}).to_arrow(),
    ]:
        with pytest.raises(skyweave.InvalidInput, match=remedy):
            call()


def test_thousands_of_described_columns_are_taken(sky, name):
    table = described(3000, 500)
    sky.ingest(name, table)
    found = sky.sql(f"SELECT * FROM {name} WHERE c7 = 1").to_arrow()
    assert found.num_rows == 1
    assert found.schema.field("c2999").metadata == {b"description": b"d" * 500}
    sky.drop(name)


@pytest.mark.parametrize(("tables", "reason"), [(12, "too many steps"), (30, "so many tables")])
def test_a_statement_that_would_copy_wide_headings_many_times_is_refused(sky, tables, reason):
    statement = "SELECT * FROM " + ", ".join(f"t a{number}" for number in range(tables))
    with pytest.raises(skyweave.InvalidInput, match=reason):
        sky.sql(statement, tables={"t": described(100, 16_000)}).to_arrow()


def test_a_search_of_wide_rows_comes_in_pieces(sky, stored):
    table = field(12, x=[letter * 7 * MIB for letter in "abcdefghijkl"])
    catalog = stored(table)
    batches = list(sky.search(catalog).batches())
    assert max(batch.nbytes for batch in batches) <= 32 * MIB
    assert pa.Table.from_batches(batches).sort_by("id").equals(table)
    sky.drop(catalog)


def alternate_cells(count):
    """Every other one of twice so many equal ranges, and their length."""
    length = 12 * 4**29 // (2 * count)
    starts = np.arange(count) * 2 * length
    return np.stack([starts, starts + length], axis=1).tolist(), length


def test_a_moc_has_a_million_ranges_at_most():
    with pytest.raises(skyweave.InvalidInput, match="degrade"):
        skyweave.MOC(alternate_cells(1_000_001)[0])


def test_each_node_finds_its_rows_in_a_large_moc(sky, stored):
    stars, (ranges, length) = all_sky(5, 20_000), alternate_cells(300_000)
    ra, dec = Longitude(stars["ra"].to_numpy(), "deg"), Latitude(stars["dec"].to_numpy(), "deg")
    is_inside = lonlat_to_healpix(ra, dec, 29).astype(np.int64) // length % 2 == 0
    found = sky.search(stored(stars), region=skyweave.MOC(ranges)).to_arrow()
    assert sorted(found["id"].to_pylist()) == sorted(stars["id"].to_numpy()[is_inside])
