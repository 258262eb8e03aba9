"""Whatever happens to its catalog meanwhile, a bulk load finishes or is told how it can."""

import pyarrow as pa
import pytest

import skyweave


def row(number, columns="id ra dec mag", note=None):
    """One row, in which every column has a value of its own."""
    values = {
        "id": number,
        "ra": 10.0 + number,
        "dec": 20.0 + number,
        "mag": number / 4,
        "flux": 7.0,
    }
    table = pa.table({column: [values[column]] for column in columns.split()})
    if note is None:
        return table
    fields = [field.with_nullable(False).with_metadata({"note": note}) for field in table.schema]
    return table.cast(pa.schema(fields))


def assert_has_rows(sky, name, count):
    found = sky.search(name).to_arrow().select(["id", "ra", "dec", "mag"]).sort_by("id")
    assert found.to_pylist() == [row(number).to_pylist()[0] for number in range(count)]


ALIKE = {"reordered": {"columns": "mag dec id ra"}, "annotated": {"note": "from a visit"}}


@pytest.mark.parametrize("how", ALIKE)
def test_a_load_finishes_though_a_batch_creates_its_catalog(sky, name, how):
    sky.ingest(name, row(0), key="load", part=(0, 2))
    sky.ingest(name, row(1, **ALIKE[how]), key="visit")
    assert sky.ingest(name, row(2), key="load", part=(1, 2)).parts_awaited == 0
    assert_has_rows(sky, name, 3)


@pytest.mark.parametrize("how", ALIKE)
def test_two_loads_of_a_new_catalog_both_finish(sky, name, how):
    for index in range(2):
        sky.ingest(name, row(index), key="north", part=(index, 2))
        sky.ingest(name, row(2 + index, **ALIKE[how]), key="south", part=(index, 2))
    assert_has_rows(sky, name, 4)


def test_a_batch_with_other_columns_is_told_of_the_load_that_is_in_its_way(sky, name):
    sky.ingest(name, row(0), key="load", part=(0, 2))
    other = row(1, "id ra dec flux")
    with pytest.raises(skyweave.InvalidInput, match=r"unfinished load 'load'.*retract"):
        sky.ingest(name, other, key="visit")
    sky.retract(name, "load")
    sky.ingest(name, other, key="visit")
    assert sky.search(name).to_arrow().equals(other)


def test_a_load_whose_catalog_is_dropped_says_what_it_lacks_and_can_be_sent_again(sky, name):
    sky.ingest(name, row(0), key="load", part=(0, 2))
    sky.drop(name)
    sky.ingest(name, row(2, "mag dec id ra"), key="visit")
    assert sky.ingest(name, row(1), key="load", part=(1, 2)).parts_awaited == 1
    assert sky.ingest(name, row(0), key="load", part=(0, 2)).parts_awaited == 0
    assert_has_rows(sky, name, 3)
