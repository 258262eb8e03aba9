"""An id that Skyweave chose leads back to its row."""

import csv
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

import skyweave
from skyweave import InvalidInput
from tests.local_cluster import BINARY

PLACES = {"ra": [150.0, 30.0, 300.0], "dec": [20.0, -10.0, 5.0]}
STARS = {"id": [1, 2, 3], **PLACES}
UNFIT = [
    {"HIP": [None, 77, None]},
    {"Name": ["Vega", "", "Deneb"]},
    {"id": [1.5, 2.5, 3.5]},
    {"ID": [1, None, 3]},
    {"source": ["SDSS"] * 3},
    {"objID": [7, 8, 7]},
    {"row_number": [0, 0, 1]},
    {"source": pa.array(["a", "b", "a"]).dictionary_encode()},
]


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield sky


def ids(pairs, own="left", other="right"):
    return pairs.to_arrow().sort_by(f"{other}_id")[f"{own}_id"].to_pylist()


@pytest.mark.parametrize("column", UNFIT, ids=lambda column: next(iter(column)))
def test_a_guess_that_cannot_serve_gives_way_to_row_numbers(sky, tmp_path, column):
    table = pa.table(column | PLACES)
    pyarrow.csv.write_csv(table, path := tmp_path / "a.csv")
    for given in (table, table.to_reader(1), path):
        assert ids(sky.match(given, STARS, 1)) == [0, 1, 2]
    assert ids(sky.match(STARS, table, 1), "right", "left") == [0, 1, 2]
    done = subprocess.run(
        [BINARY, "match", path, path, "-r", "1", "--keep", "left"],
        capture_output=True,
        text=True,
        check=True,
    )
    assert "id = (row number" in done.stderr
    assert sorted(row["left_id"] for row in csv.DictReader(done.stdout.splitlines())) == list("012")


def test_a_column_that_was_passed_over_can_still_be_asked_for(sky):
    pairs = sky.match({"HIP": [None, 77, None]} | PLACES, STARS, 1, columns=["left_HIP"])
    assert pairs.to_arrow().sort_by("left_id")["left_HIP"].to_pylist() == [None, 77, None]


def test_a_guess_that_serves_is_kept_and_a_named_id_may_repeat(sky):
    assert ids(sky.match({"id": [0.5] * 3, "name": list("abc")} | PLACES, STARS, 1)) == list("abc")
    assert ids(sky.match({"id": [7, 8, 7]} | PLACES, STARS, 1)) == [7, 8, 7]
    assert ids(sky.match({"source": list("aba")} | PLACES, STARS, 1, id="source")) == list("aba")


def test_row_numbers_can_be_asked_for(sky):
    assert ids(sky.match(STARS, dict(STARS), 1, id="row_number")) == [0, 1, 2]


def test_one_repeat_is_found_far_into_a_table(sky):
    rows = 300_000
    table = {"source_id": np.arange(rows) + 10**9, "ra": np.linspace(0, 150, rows)}
    table["dec"] = np.full(rows, 20.0)
    assert ids(sky.match(table, STARS, 0.1)) == [10**9 + rows - 1]
    table["source_id"][-1] = 10**9
    assert ids(sky.match(table, STARS, 0.1)) == [rows - 1]


def test_a_new_catalog_does_not_take_the_name_of_a_survey_for_its_ids(sky):
    table = {"source": ["SDSS"] * 3} | PLACES
    with pytest.raises(InvalidInput, match="does not tell the rows apart"):
        sky.ingest("survey", table)
    sky.ingest("survey", table, id="source")
    assert sky.ingest("survey", table).rows == 3
    assert sky.ingest("light_curves", {"objectId": [7, 7, 8]} | PLACES).rows == 3
