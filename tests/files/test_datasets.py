"""A pyarrow dataset is refused if it would lose what a later file says of its positions."""

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from skyweave import InvalidInput

STAR = {"id": [1], "ra": [10.5], "dec": [20.5]}


@pytest.mark.parametrize("description", ["Right ascension (B1950)", "RA in hours"])
def test_a_later_file_may_describe_another_frame_or_unit(load, tmp_path, description):
    table = Table(STAR)
    for name, text in [("a", None), ("b", "Right ascension (J2000)"), ("c", description)]:
        if name == "c":
            assert load(ds.dataset(tmp_path)).count() == 2
        table["ra"].description = text
        table.write(tmp_path / f"{name}.parquet")
    for way in (ds.dataset(tmp_path), ds.dataset(tmp_path).scanner()):
        with pytest.raises(InvalidInput, match=r"c\.parquet labels 'ra'"):
            load(way)


def test_a_schema_of_the_callers_may_drop_only_the_labels_of_other_columns(load, tmp_path):
    table = pa.table(STAR | {"lon": [1.0]})

    def dataset(galactic):
        labels = {"ucd": "pos.galactic.lon"}
        fields = [it.with_metadata(labels) if it.name == galactic else it for it in table.schema]
        for name in "ab":
            pq.write_table(table.cast(pa.schema(fields)), tmp_path / f"{name}.parquet")
        return ds.dataset(tmp_path, schema=table.schema)

    assert load(dataset("lon")).count() == 2
    with pytest.raises(InvalidInput, match="labels 'ra'"):
        load(dataset("ra"))


def test_the_first_file_does_not_lend_its_epoch_to_the_others(load, tmp_path):
    def dataset(columns, epochs):
        for name, epoch in zip("ab", epochs, strict=True):
            table = Table(columns, meta={"EPOCH": epoch})
            table.write(tmp_path / f"{name}.parquet", overwrite=True)
        return ds.dataset(tmp_path)

    moving = STAR | {"pmra": [1000.0], "pmdec": [0.0]}
    assert load(dataset(STAR, [2016.0, 1991.25])).count() == 2
    assert load(dataset(moving, [2016.0, 2016.0])).count() == 2
    with pytest.raises(InvalidInput, match="does not declare the epoch 2016"):
        load(dataset(moving, [2016.0, 1991.25]))
