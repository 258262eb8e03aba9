"""Batches have times, `at=` takes one, and a catalog can keep its batches for just so long."""

import json
import subprocess
from datetime import datetime, timedelta, timezone
from itertools import islice

import pytest

import skyweave
from tests.local_cluster import BINARY, eventually
from tests.test_old_keys import FILLERS, fill

SECOND = 1 / 86_400


def star(number):
    return {"id": [number], "ra": [10.0 + number], "dec": [20.0]}


def ids(result):
    return sorted(result.to_arrow()["id"].to_pylist())


def now():
    return datetime.now(timezone.utc)


def test_a_time_names_the_last_version_committed_by_then(sky, name):
    moments = [now()]
    for number in range(3):
        sky.ingest(name, star(number), key=f"v{number}")
        moments.append(now())
    retraction = sky.retract(name, "v0")
    batches = sky.batches(name)
    for number, batch in enumerate(batches):
        assert moments[number] <= batch.time <= moments[number + 1]
        assert batch.time.utcoffset() == timedelta(0)
        assert sky.search(name, at=batch.time).version == batch.version
        assert ids(sky.search(name, at=moments[number + 1])) == list(range(number + 1))
    assert sky.search(name, at=now()).version == retraction

    second = batches[1].time
    in_chile = second.astimezone(timezone(timedelta(hours=-3)))
    spellings = [second.replace(tzinfo=None), in_chile, in_chile.isoformat()]
    for at in [*spellings, f"{second:%Y-%m-%dT%H:%M:%S.%f}Z", f"{second:%Y-%m-%d %H:%M:%S.%f}"]:
        assert ids(sky.search(name, at=at)) == [0, 1]
    assert ids(sky.search(name, at=second - timedelta(microseconds=1))) == [0]
    assert ids(sky.sql(f"SELECT id FROM {name}", at=second)) == [0, 1]
    assert ids(sky.group(name, 1.0, at=second)) == [0, 1]
    assert sky.match(star(2), name, 1.0, at=second).count() == 0

    for early in [moments[0], "1900-01-01"]:
        with pytest.raises(skyweave.NotFound):
            sky.search(name, at=early)
    for wrong in [now() + timedelta(hours=1), "9999-01-01", "last night", "17", "\ud800", 1.5]:
        with pytest.raises(skyweave.InvalidInput):
            sky.search(name, at=wrong)


def test_a_retention_retracts_old_batches_and_leaves_their_objects_and_their_keys(sky, name):
    receipts = [sky.ingest(name, star(n), key=f"v{n}", associate=1.0) for n in range(3)]
    sky.retract(name, "v1")
    for days in [0, -1, float("nan"), float("inf"), "3", True]:
        with pytest.raises(skyweave.InvalidInput):
            sky.retain(name, days=days)
    with pytest.raises(skyweave.InvalidInput):
        sky.retain(f"{name}@objects", days=1)
    with pytest.raises(skyweave.NotFound):
        sky.retain(f"{name}_absent", days=1)

    since = sky.retain(name, days=0.1 * SECOND)
    changes = list(islice(sky.follow(name, since=since, timeout=180), 2))
    assert [(change.key, change.retracted) for change in changes] == [("v0", True), ("v2", True)]
    sky.retain(name, days=None)
    sky.ingest(name, star(3), associate=1.0)
    assert (ids(sky.search(name)), ids(sky.search(name, at=since))) == ([3], [0, 2])
    assert sky.search(f"{name}@objects").count() == 4
    assert sky.group(name, 1.0).to_arrow()["group_id"].to_pylist() == [3]
    [catalog] = [each for each in sky.catalogs() if each.name == name]
    assert (catalog.rows, catalog.batches, catalog.retention_days) == (1, 1, None)
    again = sky.ingest(name, star(0), key="v0", associate=1.0)
    assert (again.version, again.retracted_at) == (receipts[0].version, changes[0].version)
    assert sky.retract(name, "v0") == changes[0].version
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, star(0), replaces=["v0"], associate=1.0)
    assert [batch.retracted for batch in sky.batches(name)] == [True, True, True, False]


def test_times_and_retentions_survive_filing_and_a_restore(tmp_path):
    def run(*words, store="new"):
        line = [BINARY, *words, "--store", tmp_path / store]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout

    with skyweave.open(tmp_path / "old") as sky:
        first = sky.ingest("stars", star(0))
        fill(sky, like=sky.search("stars").to_arrow())
        sky.ingest("stars", star(1))
        before = [(batch.version, batch.time) for batch in sky.batches("stars")]
    assert [time for _, time in before] == sorted({time for _, time in before})
    run("retain", "stars", "--days=400", store="old")
    run("backup", tmp_path / "vault", store="old")
    run("restore", tmp_path / "vault")
    assert json.loads(run("catalogs", "--json"))[0]["retention_days"] == 400
    listed = json.loads(run("batches", "stars", "--json"))[0]["time"]
    run("export", "stars", tmp_path / "then.parquet", "--at", listed)

    with skyweave.open(tmp_path / "new") as sky:
        assert sky.match(tmp_path / "then.parquet", "stars", 1.0).count() == 1
        assert [(batch.version, batch.time) for batch in sky.batches("stars")] == before
        for version, time in before[::300]:
            assert sky.search("stars", at=time).version == version
        sky.retain("stars", days=0.1 * SECOND)
        eventually(lambda: sky.search("stars").count() == 0)
        assert ids(sky.search("stars", at=first.version)) == [0]
        assert sum(batch.retracted for batch in sky.batches("stars")) == FILLERS + 2
        sky.expire(before=now())
        with pytest.raises(skyweave.NotFound, match="expired"):
            sky.search("stars", at=before[-1][1])
