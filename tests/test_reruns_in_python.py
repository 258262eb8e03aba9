"""Files that are ingested again without a key are refused, as they are by the command."""

import pytest
from astropy.table import Table

import skyweave


@pytest.fixture
def stars(tmp_path):
    (path := tmp_path / "stars.csv").write_text("id,ra,dec\n1,10.0,5.0\n2,20.0,6.0\n")
    return path


def test_a_file_is_stored_once_unless_it_is_given_a_new_key(sky, name, stars):
    first = sky.ingest(name, stars)
    with pytest.raises(skyweave.Conflict, match="has had these rows"):
        sky.ingest(name, str(stars))
    assert isinstance(sky.submit(name, stars).exception(), skyweave.Conflict)
    assert sky.search(name).count() == 2
    sky.retract(name, first.key)
    with pytest.raises(skyweave.Conflict, match="new key"):
        sky.ingest(name, stars)
    assert sky.ingest(name, stars, key="again").rows == sky.search(name).count() == 2


def test_the_same_file_at_another_epoch_has_other_rows(sky, name, stars):
    for year in 2020.0, 2021.0:
        sky.ingest(name, stars, epoch=year)
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, stars, epoch=2020.0)
    assert sky.search(name).count() == 4


def test_an_interrupt_carries_the_key_that_was_made_from_the_rows(sky, name, stars, monkeypatch):
    def interrupted(*_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as raised:
        patch.setattr(skyweave.Sky, "_receipt", interrupted)
        sky.ingest(name, stars)
    assert sky.ingest(name, stars, key=raised.value.key).rows == sky.search(name).count()


def test_the_epoch_in_a_files_header_makes_other_rows_too(sky, name, tmp_path):
    star = {"id": [1], "ra": [10.0], "dec": [20.0], "pmra": [1.0], "pmdec": [1.0]}
    for year in 2016.0, 2020.0:
        Table(star, meta={"EPOCH": year, "RADESYS": "ICRS"}).write(tmp_path / f"{year}.fits")
        sky.ingest(name, tmp_path / f"{year}.fits")
    assert sorted(sky.search(name).to_arrow()["epoch_jyear"].to_pylist()) == [2016, 2020]


def test_a_folder_with_another_band_for_the_same_targets_is_new(sky, name, tmp_path):
    for band in "gr":
        (folder := tmp_path / band).mkdir()
        for number in 1, 2:
            (folder / f"{number}.csv").write_text(f"id,ra,dec,{band}\n{number},10.0,20.0,17.5\n")
        sky.ingest(name, folder, evolve=True)
    assert sky.search(name).count() == 4
