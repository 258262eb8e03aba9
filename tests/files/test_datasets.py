"""A pyarrow dataset is refused if it would lose what a later file says of its positions."""

import uuid

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

import skyweave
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


@pytest.fixture
def sky(tmp_path):
    with skyweave.open(tmp_path / "store") as sky:
        yield sky


@pytest.fixture(params=["dataset", "scanner"])
def dated(request, tmp_path):
    """Makes a folder that has a star at each of some epochs, and gives it with its dataset."""

    def dated(epochs, motion=("pmra", "pmdec")):
        (folder := tmp_path / uuid.uuid4().hex).mkdir()
        for number, epoch in enumerate(epochs):
            star = STAR | {"id": [number]} | {name: [1000.0] for name in motion}
            Table(star, meta={"EPOCH": epoch} if epoch else {}).write(folder / f"{number}.parquet")
        dataset = ds.dataset(folder)
        return folder, dataset if request.param == "dataset" else dataset.scanner()

    return dated


@pytest.mark.parametrize("motion", [(), ("pmra", "pmdec")])
@pytest.mark.parametrize("epochs", [[2016.0, 2016.0], [2016.0, 1991.25, 2016.0]])
def test_each_row_has_its_own_files_epoch_as_in_a_folder(sky, dated, epochs, motion):
    folder, dataset = dated(epochs, motion)
    sky.ingest("folder", folder)
    receipt = sky.ingest("dataset", dataset, key="visit")
    assert sky.ingest("dataset", folder, key="visit") == receipt
    rows = [sky.search(name).to_arrow().sort_by("id") for name in ("folder", "dataset")]
    assert rows[0] == rows[1]
    assert not motion or rows[1]["epoch_jyear"].to_pylist() == epochs


def test_so_it_has_if_only_its_catalog_knows_that_it_moves(sky, dated):
    motion = ("mu_a", "mu_d")
    sky.ingest("stars", dated([2010.0], motion)[0], pm=motion)
    sky.ingest("stars", dated([2016.0, 1991.25], motion)[1], key="later")
    rows = sky.search("stars", batch="later").to_arrow().sort_by("id")
    assert rows["epoch_jyear"].to_pylist() == [2016.0, 1991.25]


def test_a_statement_sees_the_columns_of_its_folder(select, dated):
    folder, dataset = dated([2016.0, 2017.0])
    assert select(dataset).to_arrow().to_pydict() == select(folder).to_arrow().to_pydict()


def test_a_file_that_declares_no_epoch_is_lent_none(sky, dated):
    with pytest.raises(InvalidInput, match="give epoch for them all"):
        sky.ingest("stars", dated([2016.0, None])[1])
    assert sky.ingest("stars", dated([2016.0, None])[1], epoch=2010).rows == 2
