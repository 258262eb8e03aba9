"""Opening, tuning and closing an embedded store."""

import pytest

import skyweave
from tests import brute_force
from tests.skies import crowds, rows_of

LEFT, RIGHT = crowds(1, spread_arcsec=40), crowds(2, spread_arcsec=40)


def test_tuning_changes_the_cells_and_not_the_answer(tmp_path):
    layouts = set()
    for tuning in [{}, {"rows_per_cell": 5, "margin": 0}, {"rows_per_cell": 20, "margin": 60}]:
        with skyweave.open(tmp_path / str(len(layouts)), **tuning) as sky:
            sky.ingest("left", LEFT)
            sky.ingest("right", RIGHT)
            pairs = sky.match("left", "right", radius=8).to_arrow()
            brute_force.assert_same(pairs, brute_force.match(LEFT, RIGHT, 8))
            layouts.add((sky.catalogs()[0].cells, sky.catalogs()[0].margin_rows))
    assert len(layouts) == 3


def test_a_closed_store_refuses_calls_and_keeps_its_rows(tmp_path):
    with skyweave.open(tmp_path) as sky:
        receipt = sky.ingest("stars", LEFT)
        lazy = sky.search("stars")
    with pytest.raises(skyweave.InvalidInput, match="closed"):
        sky.catalogs()
    assert lazy.count() == len(LEFT)
    with skyweave.open(tmp_path) as sky:
        assert sky.receipt("stars", receipt.key) == receipt
        assert rows_of(sky, "stars") == LEFT.sort_by("id")


def test_deleting_the_lock_of_a_store_in_use_does_no_harm(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", LEFT)
        (tmp_path / "lock").unlink()
        with skyweave.open(tmp_path) as other:
            sky.ingest("more", RIGHT)
            assert rows_of(other, "more") == RIGHT.sort_by("id")
    with skyweave.open(tmp_path) as sky:
        assert rows_of(sky, "stars") == LEFT.sort_by("id")
        assert rows_of(sky, "more") == RIGHT.sort_by("id")
        sky.ingest("stars", RIGHT)


@pytest.mark.parametrize(
    ("argument", "value"), [("folder", None), ("rows_per_cell", 0), ("margin", -1), ("progress", 1)]
)
def test_open_refuses(tmp_path, argument, value):
    with pytest.raises(skyweave.InvalidInput, match=f"{argument} is "):
        skyweave.open(**{"folder": tmp_path, argument: value})


def test_a_file_is_not_a_store(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(skyweave.InvalidInput, match="check the path"):
        skyweave.open(tmp_path / "file")
