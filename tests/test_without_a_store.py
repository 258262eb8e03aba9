"""`skyweave.match`, and what a newcomer does with its result."""

import gc
import multiprocessing
import tempfile

import numpy as np
import pandas as pd
import pytest
from astropy.coordinates import SkyCoord

import skyweave


def stars(rows=6):
    return pd.DataFrame({"ra": np.linspace(30, 300, rows), "dec": np.linspace(-50, 50, rows)})


def count_pairs(rows):
    return len(skyweave.match(stars(rows), stars(rows), 1))


def test_coordinates_in_any_frame_give_the_pairs_that_astropy_finds():
    random = np.random.default_rng(0)
    left, right = (SkyCoord(*random.uniform(40, 41, (2, 2000)), unit="deg") for _ in range(2))
    theirs, ours, *_ = left.search_around_sky(right, 30 * left.ra.unit / 3600)
    pairs = skyweave.match(left.galactic, right, radius=30).to_pandas()
    assert len(pairs) > 100
    assert set(zip(pairs.left_id, pairs.right_id, strict=True)) == set(
        zip(ours, theirs, strict=True)
    )


def test_a_bare_word_is_a_path(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "survey").mkdir()
    stars().to_parquet("survey/a.parquet")
    assert len(skyweave.match("survey", stars(), 1, where={"left": "dec > 0"})) == 3
    assert len(skyweave.match("survey", "survey", 1)) == 0


def test_a_result_has_a_length_and_first_rows():
    pairs = skyweave.match(stars(100_000), stars(100_000), 0.1)
    assert len(pairs) == 100_000
    assert [len(pairs.head(rows)) for rows in (0, 70_000, 10**6)] == [0, 70_000, 100_000]
    first = pairs.head()
    assert len(first) == 5 and first["left_id"] == first["right_id"]


def test_the_temporary_store_lasts_as_long_as_a_result_is_read(tmp_path, monkeypatch):
    gc.collect()
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    readings = [skyweave.match(stars(), stars(), 1).batches() for _ in range(3)]
    assert len(list(tmp_path.iterdir())) == 1
    assert [sum(map(len, batches)) for batches in readings] == [6, 6, 6]
    del readings
    gc.collect()
    assert not list(tmp_path.iterdir())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_matches_in_a_store_of_its_own():
    pairs = skyweave.match(stars(), stars(), 1)
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.map(count_pairs, [3, 4]) == [3, 4]
    assert len(pairs) == 6


def test_a_result_is_not_saved_where_it_would_be_lost():
    with pytest.raises(skyweave.InvalidInput, match="no store"):
        skyweave.match(stars(), stars(), 1).save("pairs")


@pytest.mark.parametrize(
    ("index", "names"),
    [
        (pd.RangeIndex(6), ["index"]),
        (pd.Index(list("abcdef")), ["index"]),
        (pd.Index(list("abcdef"), name="star"), ["star"]),
        (pd.Index(list("abcdef"), name="id"), ["id"]),
        (pd.Index(list("abcdef"), name="dec"), ["dec_"]),
        (pd.date_range("2020-01-01", periods=6), ["index"]),
        (
            pd.MultiIndex.from_product([[7, 8], list("abc")], names=["ccd", None]),
            ["ccd", "level_1"],
        ),
    ],
)
@pytest.mark.parametrize("columns", [["ra"], "*"])
def test_the_index_of_a_filtered_frame_leads_back_to_its_rows(index, names, columns):
    frame = stars().set_index(index)
    pairs = skyweave.match(frame[frame["dec"] > 0], frame[::-1], 1, columns=columns).to_pandas()
    assert len(pairs) == 3
    for side in ("left", "right"):
        labels = pairs.set_index([f"{side}_{name}" for name in names]).index
        assert list(frame.loc[labels, "ra"]) == list(pairs[f"{side}_ra"])
    assert list(frame) == ["ra", "dec"]


def test_an_index_adds_nothing_if_it_numbers_the_rows_and_never_stops_a_match():
    assert skyweave.match(stars(), stars(), 1).schema.names == ["left_id", "right_id", "sep_arcsec"]
    mixed = stars(2).set_index(pd.Index([1, "b"]))
    assert sorted(skyweave.match(mixed, stars(2), 1).to_pandas().left_index) == ["1", "b"]
    assert len(skyweave.match(mixed, mixed, 1)) == 0
