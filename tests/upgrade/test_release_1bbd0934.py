"""What commit 1bbd0934 stored gives the answers and receipts that it gave, and goes on.

`make_archive.py` made the archive, and describes it.
"""

import json
import os
import re
import shutil
import signal
import sqlite3
import subprocess
from contextlib import closing, contextmanager
from datetime import datetime, timezone
from itertools import count
from pathlib import Path

import pytest

import skyweave
from tests.backup.commands import run
from tests.backup.late_sender import admin_token
from tests.cluster.test_moving_from_etcd import claimed_ports, started
from tests.local_cluster import BINARY, eventually
from tests.upgrade import past
from tests.web.sites import serve

OLD_FORMAT, NEW_FORMAT = 12, 13


def unpacked(commit, folder):
    """Unpacks the archive of a release into `folder`, and gives what the release had said."""
    archive = Path(__file__).with_name(f"written-by-{commit}.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", folder], check=True)
    admin_token(folder / "cluster/secrets")
    return json.loads((folder / "told.json").read_text())


@pytest.fixture
def told(tmp_path):
    return unpacked("1bbd0934", tmp_path)


@contextmanager
def revived(folder):
    """An archive's cluster, on ports that are free now."""
    with claimed_ports() as ports:
        record = folder / "cluster.json"
        text = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), record.read_text())
        record.write_text(text)
        with started(folder) as cluster:
            yield cluster


def users(url, folder):
    rights = {"operator": "admin", "vera": "read,ingest", "ben": "read"}
    return [past.connect(url, folder / "cluster/secrets", *each) for each in rights.items()]


def served(store, folder):
    return serve(store, "--secrets", folder / "cluster/secrets")


def night_of(told, through=None):
    """The receipts that the release gave that night, by visit and detector."""
    given = {tuple(map(int, key.split("/"))): of for key, of in told["night"].items()}
    return {key: of for key, of in given.items() if through is None or of[0] <= through}


def assert_has_the_night(sky, night):
    for (visit, detector), given in night.items():
        assert past.described(sky.receipt("night", f"night-{visit}/{detector}")) == given


def assert_is_as_told(everyone, told, night):
    assert past.answers(*everyone, told["version"]) == told["answers"]
    assert_has_the_night(everyone[0], night)


def assert_goes_on(everyone, told, night, *, has_the_load=True):
    operator, vera, _ = everyone
    for number in range(6):
        repeated = past.described(past.send_visit(operator, number))
        assert repeated == told["answers"][f"receipt {number}"][:-1]
    with pytest.raises(skyweave.Conflict):
        operator.ingest("sources", past.stars(1), key="visit-0", associate=1)
    with pytest.raises(skyweave.Denied, match="quota"):
        vera.ingest("vera~large", past.stars(25).append_column("note", [["x" * (1 << 20)] * 25]))

    # Those that were in flight are sent again too, and each is then there just once.
    visits = max(visit for visit, _ in night_of(told)) + 3
    for visit in range(visits):
        for detector in range(past.DETECTORS):
            receipt = past.described(past.send_detector(operator, visit, detector))
            assert receipt == night.get((visit, detector), receipt)
    stars = past.DETECTORS * past.STARS_PER_DETECTOR
    assert sorted(operator.search("night").to_arrow()["id"].to_pylist()) == [*range(visits * stars)]
    assert operator.search("night@objects").count() == stars

    assert past.send_part(operator, 1).parts_awaited == (0 if has_the_load else 1)
    past.send_part(operator, 0)
    assert operator.search("unfinished").count() == 1000


def formats_in(store):
    """The format of the store's checkpoint, and those of its entries."""
    with closing(sqlite3.connect(store / "ledger.sqlite")) as ledger:
        finished = "SELECT id FROM checkpoints WHERE checksum NOT NULL"
        chunks = f"SELECT bytes FROM chunks WHERE checkpoint IN ({finished}) ORDER BY rowid LIMIT 1"
        checkpoint = [chunk[0] for (chunk,) in ledger.execute(chunks)]
        entries = ledger.execute("SELECT entry FROM log ORDER BY position")
        return checkpoint, [entry[0] for (entry,) in entries]


def test_its_store(told, tmp_path):
    told, store = told["store"], tmp_path / "store"
    assert set(formats_in(store)[1]) == {OLD_FORMAT}
    with served(store, tmp_path) as server:
        everyone = users(server["url"], tmp_path)
        assert_is_as_told(everyone, told, night_of(told))
        assert_goes_on(everyone, told, night_of(told))
    assert formats_in(store)[0] == [NEW_FORMAT]
    with served(store, tmp_path) as server:
        assert_has_the_night(users(server["url"], tmp_path)[0], night_of(told))


def test_its_store_is_read_though_its_ledger_cannot_be_written(told, tmp_path):
    store, ledger = tmp_path / "store", tmp_path / "store/ledger.sqlite"
    before = ledger.read_bytes()
    ledger.chmod(0o444)
    as_anybody = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0)
    line = [*as_anybody, BINARY, "sql", "--store", store, "SELECT count(*) FROM sources"]
    rows, _ = told["store"]["answers"][f"sources at {told['store']['version']}"]
    assert subprocess.check_output(line, text=True).split()[-1] == str(rows)
    assert ledger.read_bytes() == before


def test_its_batches_have_no_time_and_count_as_stored_at_the_upgrade(told, tmp_path):
    before = datetime.now(timezone.utc)
    with skyweave.open(tmp_path / "store") as sky:
        opened, rows = datetime.now(timezone.utc), sky.search("sources").count()
        assert {batch.time for batch in sky.batches("sources")} == {None}
        for days in [1, 1e-9]:
            assert sky.search("sources").count() == sky.search("sources", at=opened).count() == rows
            with pytest.raises(skyweave.NotFound):
                sky.search("sources", at=before)
            sky.retain("sources", days=days)
        eventually(lambda: sky.search("sources").count() == 0)


def test_reading_its_store_converts_nothing_and_gives_a_time_the_same_answer(told, tmp_path):
    store, opened = tmp_path / "store", None
    before = formats_in(store)
    for _ in range(2):
        with skyweave.open(store) as sky:
            opened = opened or datetime.now(timezone.utc)
            version = sky.search("sources").version
            assert sky.search("sources", at=opened).version == version
    assert formats_in(store) == before
    with skyweave.open(store) as sky:
        sky.retain("sources", days=1)
        assert sky.search("sources", at=opened).version == version


def test_its_back_up(told, tmp_path):
    told, night = told["store"], night_of(told["store"], told["store"]["backed up"])
    run(tmp_path / "copy", "restore", tmp_path / "vault")
    with served(tmp_path / "copy", tmp_path) as server:
        everyone = users(server["url"], tmp_path)
        assert_is_as_told(everyone, told, night)
        assert_goes_on(everyone, told, night, has_the_load=False)


def test_its_store_is_backed_up_beside_its_old_back_up(told, tmp_path):
    told = told["store"]
    run(tmp_path / "store", "backup", tmp_path / "vault")
    run(tmp_path / "copy", "restore", tmp_path / "vault")
    with served(tmp_path / "copy", tmp_path) as server:
        assert_is_as_told(users(server["url"], tmp_path), told, night_of(told))


def test_its_cluster_whose_three_gateways_all_upgrade_it_at_once(told, tmp_path):
    told = told["cluster"]
    with revived(tmp_path / "cluster") as cluster:
        gateways = cluster.processes(role="gateway")
        for gateway in gateways:
            everyone = users(f"grpc://{gateway['address']}", tmp_path)
            assert_is_as_told(everyone, told, night_of(told))
        cluster.send(gateways)
        cluster.start(gateways)
        assert_goes_on(users(cluster.description["url"], tmp_path), told, night_of(told))


def test_an_upgrade_that_is_killed_before_any_of_its_writes_is_simply_repeated(told, tmp_path):
    library, source = tmp_path / "dies.so", Path(__file__).with_name("dies_at_a_write.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    told, store, stages = told["store"], tmp_path / "killed", []
    last_visits = dict(sorted(night_of(told).items())[-past.DETECTORS :])
    for write in count(1):
        shutil.rmtree(store, ignore_errors=True)
        shutil.copytree(tmp_path / "store", store)
        doomed = os.environ | {"LD_PRELOAD": str(library), "DIES_AT_WRITE": str(write)}
        line = [BINARY, "expire", "--store", store, "--before=1"]
        assert subprocess.run(line, env=doomed).returncode == -signal.SIGKILL
        checkpoint, entries = formats_in(store)
        stage = (entries.count(NEW_FORMAT), checkpoint == [NEW_FORMAT])
        if stage not in stages:
            stages.append(stage)
            with served(store, tmp_path) as server:
                everyone = users(server["url"], tmp_path)
                assert_is_as_told(everyone, told, night_of(told))
                assert_goes_on(everyone, told, night_of(told))
        else:
            with skyweave.open(store) as sky:
                assert sky.ingest("new", past.stars(1)).rows == 1
                assert_has_the_night(sky, last_visits)
        if stage == (2, True):
            break
    # The marker comes first, then the checkpoint, and only then an entry.
    assert stages == [(0, False), (1, False), (1, True), (2, True)]
