"""What commit 5727d02d took stays stored and whole, even where it would now be judged otherwise.

That commit made `store-of-5727d02d.tar.xz`, by running `fill` on a new store.
"""

import subprocess
from pathlib import Path

import pytest

import skyweave
from skyweave import Match

STAR = {"id": [1], "ra": [10.0], "dec": [20.0], "mag": [15.0]}
MATCHES = {
    "clear": Match(1, catalog="stars"),
    "ambiguous": Match(1, catalog="stars", where="mag - right.mag < 1"),
}
LONG = {"candidate": [{"number": 2**62 + 1}]}


def fill(sky):
    sky.ingest("stars", STAR)
    sky.ingest("night", STAR, key="visit", match=MATCHES)
    sky.ingest("alerts", STAR | LONG)


@pytest.fixture
def sky(tmp_path):
    archive = Path(__file__).with_name("store-of-5727d02d.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    with skyweave.open(tmp_path / "store") as sky:
        yield sky


def test_a_visit_with_an_ambiguous_condition_can_be_sent_again_and_only_that_table_is_refused(sky):
    receipt = sky.ingest("night", STAR, key="visit", match=MATCHES)
    assert (receipt.version, len(receipt.matches["clear"])) == (2, 1)
    with pytest.raises(skyweave.OutcomeUnknown, match=r"is stored.*'left.mag' or 'right.mag'"):
        receipt.matches["ambiguous"]
    with pytest.raises(skyweave.InvalidInput, match="needs its side"):
        sky.ingest("night", STAR, key="another", match=MATCHES)


def test_integers_inside_a_struct_that_nobody_looked_at_do_not_become_floats(sky):
    sky.ingest("alerts", STAR | {"id": [2], "candidate": [{"number": 7}]})
    with pytest.raises(skyweave.InvalidInput, match="column 'candidate'"):
        sky.ingest("alerts", STAR | {"candidate": [{"number": 0.5}]}, evolve=True)
    assert sky.search("alerts", where="id = 1").to_arrow().to_pydict() == STAR | LONG
