"""Files that are ingested again without a key are refused, as they are by the command."""

import pytest
from astropy.coordinates import SkyCoord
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


def write_stars(path, numbers):
    path.write_text("id,ra,dec\n" + "".join(f"{number},{number}.5,5.0\n" for number in numbers))
    return path


@pytest.mark.parametrize(
    ("before", "after", "key"),
    [
        ([1], [1, 2], None),
        ([2, 3], [1, 2, 3], None),
        ([1, 2, 3, 4], [1, 2, 3, 4, 5], None),
        ([1, 2, 3, 5], [1, 2, 3, 4, 5], None),
        ([1, 2, 3, 4], [1, 2, 3], None),
        ([1, 2, 3], [1, 2, 3, 4], "dr1"),
    ],
)
def test_a_file_that_has_changed_is_refused_unless_it_replaces_its_batch(
    sky, name, stars, before, after, key
):
    first = sky.ingest(name, write_stars(stars, before), key=key)
    sky.ingest(name, write_stars(stars, [50, 51]))
    with pytest.raises(skyweave.Conflict, match=f"key '{first.key}'.* replaces"):
        sky.ingest(name, write_stars(stars, after))
    sky.ingest(name, stars, replaces=first.key)
    assert sorted(sky.search(name).to_arrow()["id"].to_pylist()) == [*after, 50, 51]


def test_a_grown_file_is_new_once_its_batch_has_been_retracted(sky, name, stars):
    sky.retract(name, sky.ingest(name, write_stars(stars, [1, 2, 3])).key)
    assert sky.ingest(name, write_stars(stars, [1, 2, 3, 4])).rows == sky.search(name).count()


def test_a_table_in_memory_is_a_new_batch_each_time_unless_it_has_a_key(sky, name):
    for key in None, None, "once", "once":
        sky.ingest(name, {"id": [1], "ra": [10.0], "dec": [20.0]}, key=key)
    assert sky.search(name).count() == 3


def test_a_rerun_is_refused_though_an_earlier_release_gave_its_rows_another_key(
    sky, name, tmp_path
):
    """That one left the epoch out of the key, and stored a position in FK5 as it stood."""
    stars = Table({"id": [1, 2, 3], "ra": [0.0, 120.0, 300.0], "dec": [0.0, 89.0, -30.0]})
    sky.ingest(name, stars, key="3-rows-0123456789abcdef", epoch=2016)
    stars[::-1].write(tmp_path / "backward.csv")
    with pytest.raises(skyweave.Conflict, match="3-rows-0123456789abcdef"):
        sky.ingest(name, tmp_path / "backward.csv", epoch=2016)

    sky.drop(name)
    sky.ingest(name, stars)
    place = SkyCoord(stars["ra"], stars["dec"], unit="deg", frame="fk5")
    Table({"id": stars["id"], "place": place}).write(tmp_path / "fk5.ecsv")
    with pytest.raises(skyweave.Conflict, match="already has the rows"):
        sky.ingest(name, tmp_path / "fk5.ecsv")


def test_one_file_of_a_stored_folder_is_refused_though_its_ra_was_wrapped(sky, name, tmp_path):
    files = [write_stars(tmp_path / f"{ra}.csv", [ra, ra + 1]) for ra in (-30, -20, -10)]
    sky.ingest(name, tmp_path)
    for file in files:
        with pytest.raises(skyweave.Conflict, match=f"line 2 of .*{file.name}"):
            sky.ingest(name, file)


@pytest.mark.parametrize("key", [None, "dr1"])
def test_a_file_may_replace_its_own_batch_but_only_once(sky, name, stars, key):
    first = latest = sky.ingest(name, write_stars(stars, [1, 2, 3]), key=key)
    for numbers in [1, 2, 3], [1, 2, 3], [4], [1, 2, 3]:
        before, latest = latest, sky.ingest(name, write_stars(stars, numbers), replaces=latest.key)
        assert sorted(sky.search(name).to_arrow()["id"].to_pylist()) == numbers
    for replaces in None, first.key, before.key:
        with pytest.raises(skyweave.Conflict):
            sky.ingest(name, write_stars(stars, [3, 2, 1]), replaces=replaces)
    assert sky.search(name).count() == 3


def test_a_rerun_is_refused_though_an_earlier_release_read_its_ids_as_integers(sky, name, stars):
    sky.ingest(name, write_stars(stars, [12, 13]), key="by an earlier release")
    with pytest.raises(skyweave.Conflict, match="by an earlier release"):
        sky.ingest(name, write_stars(stars, ["+12", "+13"]))
