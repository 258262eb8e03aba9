"""A receipt of release 0.5 is given with the pairs that it had, or else its table is unread.

That release stored three stars at one place, with the ids 1, 2 and 3 and the 32-bit magnitudes 12,
NaN and 17.3. It then stored `VISIT` with the tables of `WHERE`, and gave the pairs in `GIVEN`.
"""

import subprocess
from pathlib import Path

import pytest

import skyweave

VISIT = {"id": [7], "ra": [10.0], "dec": [5.0]}
WHERE = {"floats": "right.mag <> 99", "integers": "right.id < 3", "separations": "sep_arcsec < 0.5"}
GIVEN = {"floats": [1, 2, 3], "integers": [1, 2], "separations": [1, 2, 3]}


def partners(table):
    return sorted(table["right_id"].to_pylist())


def test_a_table_whose_condition_now_means_something_else_is_not_given(tmp_path):
    archive = Path(__file__).with_name("receipt-of-1bbd0934.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    match = {name: skyweave.Match(1, where=where, catalog="stars") for name, where in WHERE.items()}
    with skyweave.open(tmp_path / "sky") as sky:
        again = sky.ingest("visits", VISIT, key="visit", match=match)
        for receipt in again, sky.receipt("visits", "visit"):
            assert list(receipt.unread) == ["floats"]
            for name in "integers", "separations":
                assert partners(receipt.matches[name]) == GIVEN[name]
            with pytest.raises(skyweave.Error, match="cannot be given again"):
                _ = receipt.matches["floats"]
        assert partners(sky.ingest("visits", VISIT, match=match).matches["floats"]) == [1, 3]
