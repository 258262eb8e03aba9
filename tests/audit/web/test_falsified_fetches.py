"""The checker passes a true record of an embedded store, and catches each lie that is put in it."""

import shutil
import time
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from tests.audit.direct.patches import Patches
from tests.audit.record import Fault, Question, Wait
from tests.audit.recorder import Recorder
from tests.audit.web import checker, collection, files, tables
from tests.audit.web.record import Fetch, Job, WebRecord

PAIRS, MARGIN_ARCSEC = Question("detections", "optical", 60.0), 60


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """A call during which a visit came and another went, and the answers at versions 2 to 6."""
    folder, random, record = tmp_path_factory.mktemp("story"), np.random.default_rng(1), WebRecord()
    patches, answers = Patches(random), {}
    with skyweave.open(folder / "store") as sky:
        recorder = Recorder(sky, record)

        def visit(catalog, key):
            recorder.ingest(catalog=catalog, key=key, rows=patches.everywhere(random, 3000))

        visit("optical", "first")
        visit("detections", "first")
        visit("detections", "before")
        began = time.monotonic()
        visit("detections", "during")
        recorder.retract(catalog="detections", key="first")
        ended = time.monotonic()
        visit("optical", "after")
        for version in range(2, 7):
            answers[version] = sky.match("detections", "optical", 60, at=version).to_arrow()
        sky.export("optical", folder / "hats", margin=MARGIN_ARCSEC, rows_per_partition=1000)
    call = Fetch(way="TAP sync", question=PAIRS, gateway="gateway-0", began=began, ended=ended)
    return record, call, answers, folder / "hats"


def broken(story, table=None, record=None, **changes):
    answer = table and tables.digest(PAIRS, table)
    fetches = [replace(story[1], answer=answer, **changes)]
    return [
        each.promise for each in checker.check(replace(story[0], fetches=fetches, **record or {}))
    ]


@pytest.mark.parametrize("version", [3, 4, 5])
def test_any_version_of_the_calls_time_is_accepted(story, version):
    table = story[2][version]
    assert broken(story, table) == []
    assert broken(story, table, version=version, claimed_rows=len(table)) == []


def _nudged(table):
    separations = table["sep_arcsec"].to_numpy() + 0.01 * (np.arange(len(table)) == 0)
    return table.set_column(2, "sep_arcsec", pa.array(separations))


def _torn(answers):
    """Half of the sky from before a visit, and half from after it."""
    halves = [(answers[version], version % 2) for version in (3, 4)]
    return pa.concat_tables(t.filter(t["right_id"].to_numpy() % 2 == odd) for t, odd in halves)


LIES = {
    "short": lambda answers: (answers[4][1:], {}),
    "doubled": lambda answers: (pa.concat_tables([answers[4], answers[4][:1]]), {}),
    "one for another": lambda answers: (pa.concat_tables([answers[4][:-1], answers[4][:1]]), {}),
    "a wrong separation": lambda answers: (_nudged(answers[4]), {}),
    "torn": lambda answers: (_torn(answers), {}),
    "stale": lambda answers: (answers[2], {}),
    "stale, and says so": lambda answers: (answers[2], {"version": 2}),
    "from the future": lambda answers: (answers[6], {}),
    "from the future, and says so": lambda answers: (answers[6], {"version": 6}),
    "not the version said": lambda answers: (answers[4], {"version": 5}),
    "not the count said": lambda answers: (answers[4], {"claimed_rows": 1}),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_false_answer_is_caught(story, lie):
    table, changes = LIES[lie](story[2])
    assert broken(story, table, **changes) == ["whole"]


def test_a_failure_needs_a_fault_that_explains_it(story):
    began, ended = story[1].began, story[1].ended

    def under(victim, is_promised=True, **changes):
        record = {"faults": [Fault("kill", [victim], is_promised, began, ended)]}
        return broken(story, record=record, **{"error": "Unavailable"} | changes)

    assert under("gateway-0") == under("node-0", is_promised=False) == []
    assert under("gateway-1") == under("gateway-0", gateway=None) == ["served"]
    assert under("node-0", is_promised=False, gateway=None, error="OSError") == ["told"]
    healed = {
        "faults": [Fault("kill", [], False, began - 4, began - 3)],
        "waits": [Wait("health", "kill", began - 2, began - 1)],
    }
    assert broken(story, record=healed, error="Unavailable") == ["served"]


def test_the_gate_excuses_only_a_silence_that_it_made(story):
    def held(since_seconds, message):
        midway = story[1].ended - since_seconds, story[1].ended + 10
        failure = {"error": "Unavailable", "message": message, "midways": [midway]}
        return broken(story, gateway=None, has_begun=True, **failure)

    assert held(5, "127.0.0.1:7100 does not answer") == []
    assert held(1, "127.0.0.1:7100 does not answer") == held(5, "no copy is left") == ["served"]


@pytest.mark.parametrize(
    "lie",
    [
        Job(id="b", owner="vera", intrusions=[("fetch", True)]),
        Job(id="b", owner="vera", listed=["b", "a"]),
        Job(id="a", owner="vera"),
    ],
)
def test_a_job_that_a_stranger_reaches_is_caught(story, lie):
    own = Job(id="a", owner="ada", listed=["a"], intrusions=[("fetch", False)])
    assert broken(story, story[2][4], {"jobs": [own]}) == []
    assert set(broken(story, story[2][4], {"jobs": [own, lie]})) == {"secret"}


def test_what_a_failure_leaves_is_caught(story, tmp_path):
    def left(litter=""):
        leftovers = files.leftovers(tmp_path, older, litter)
        return broken(story, error="Refused", may_fail=True, leftovers=leftovers)

    older = tmp_path / "answer.fits"
    older.write_bytes(files.OLDER_FILE)
    assert left() == []
    (tmp_path / ".hidden").mkdir()
    assert (left(), left(".hid*")) == (["absent"], [])
    older.write_bytes(b"")
    assert left(".hid*") == ["absent"]


def _fullest(folder):
    return max(folder.rglob("Npix=*.parquet"), key=lambda path: pq.read_metadata(path).num_rows)


def _rewrite(path, change):
    pq.write_table(change(pq.ParquetFile(path).read()), path)


def _dimmed(table):
    place = table.column_names.index("mag")
    return table.set_column(place, "mag", pa.array(table["mag"].to_numpy() + 1))


def _misfiled(hats):
    first, second, *_ = sorted((hats / "catalog").rglob("Npix=*.parquet"))
    shutil.copy(first, second)


FLAWS = {
    "lacks a row": lambda hats: _fullest(hats / "margin").unlink(),
    "lists other partitions": lambda hats: _fullest(hats / "catalog").unlink(),
    "hats_nrows": lambda hats: _rewrite(_fullest(hats / "catalog"), lambda rows: rows[1:]),
    "twice": lambda hats: _rewrite(_fullest(hats / "margin"), lambda t: pa.concat_tables([t, t])),
    "the catalog has not": lambda hats: _rewrite(_fullest(hats / "margin"), _dimmed),
    "is not in it": _misfiled,
}


@pytest.mark.parametrize("flaw", FLAWS)
def test_a_spoilt_collection_is_caught(story, flaw, tmp_path):
    hats = shutil.copytree(story[3], tmp_path / "hats")
    assert list(collection.flaws(hats, MARGIN_ARCSEC)) == []
    FLAWS[flaw](hats)
    flaws = [each for each in collection.flaws(hats, MARGIN_ARCSEC) if flaw in each]
    assert set(broken(story, story[2][4], flaws=flaws)) == {"laid out"}
