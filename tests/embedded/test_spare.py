"""A store keeps its ledger twice, and either copy is made again from the other."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

import skyweave
from tests.backup.test_files import flip
from tests.embedded import child
from tests.embedded.test_copies import rows_in
from tests.embedded.test_disk import SMALL_DISK, mounted
from tests.embedded.test_evidence import check_health
from tests.embedded.test_mending import lose_page, make_a_checkpoint_due
from tests.embedded.test_wrong_ledger import STAR, fill
from tests.local_cluster import BINARY, eventually
from tests.skies import all_sky, rows_of
from tests.web.sites import serve


def ruin_ledger(store):
    (ledger := store / "ledger.sqlite").write_bytes(bytes(ledger.stat().st_size))


@pytest.fixture(scope="module")
def run_watched(tmp_path_factory):
    """Runs a command under `ledger_steps.c`, with these variables."""
    library = tmp_path_factory.mktemp("steps") / "steps.so"
    source = Path(__file__).with_name("ledger_steps.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)

    def run(*line, **variables):
        env = os.environ | {"LD_PRELOAD": str(library), **variables}
        return subprocess.run(line, env=env, capture_output=True, text=True, timeout=120)

    return run


@pytest.fixture
def star(tmp_path):
    (file := tmp_path / "star.csv").write_text("id,ra,dec\n1,10.5,20.5\n")
    return file


@pytest.mark.parametrize("table", ["sqlite_master", "log", "writers"])
def test_a_server_mends_the_entries_of_a_process_that_has_ended(tmp_path, table):
    fill(tmp_path, 1)
    with serve(tmp_path, "--listen=127.0.0.1:0") as served:
        with skyweave.open(tmp_path) as other:
            other.ingest("stars", all_sky(1, 100))
            lose_page(tmp_path, table)
        eventually(lambda: check_health(served).returncode == 0)
    assert rows_in(tmp_path) == 200


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_a_closed_store_opens_whole_whichever_page_it_loses(tmp_path, has_checkpoint):
    store, copy = tmp_path / "store", tmp_path / "copy"
    if has_checkpoint:
        make_a_checkpoint_due(store)
    fill(store, 3)
    with skyweave.open(store) as sky:
        expected = sky.catalogs(), rows_of(sky, "stars")
    pages = (store / "ledger.sqlite").stat().st_size // 4096
    for page in {*range(min(pages, 12)), *range(0, pages, 41), pages - 1}:
        shutil.copytree(store, copy)
        with (copy / "ledger.sqlite").open("r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), page * 4096)
        with skyweave.open(copy) as sky:
            assert (sky.catalogs(), rows_of(sky, "stars")) == expected
            sky.ingest("later", STAR)
        shutil.rmtree(copy)


def test_a_ledger_that_is_missing_or_old_is_made_again_once_it_is_out_of_the_way(tmp_path):
    fill(tmp_path, 1)
    older = (ledger := tmp_path / "ledger.sqlite").read_bytes()
    fill(tmp_path, 1)
    ledger.write_bytes(older)
    with pytest.raises(skyweave.Unavailable, match="has seen"):
        skyweave.open(tmp_path)
    ledger.unlink()
    subprocess.run([BINARY, "catalogs", "--store", tmp_path], check=True)
    assert rows_in(tmp_path) == 200


HARMS = {
    "deleted": lambda spare: spare.unlink(),
    "emptied": lambda spare: os.truncate(spare, 0),
    "cut short": lambda spare: os.truncate(spare, spare.stat().st_size - 30),
    "flipped at its start": lambda spare: flip(spare, 1),
    "flipped in its middle": lambda spare: flip(spare, spare.stat().st_size // 2),
    "flipped in its last entry": lambda spare: flip(spare, spare.stat().st_size - 40),
}


@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("finder", ["an opening", "a server"])
def test_a_spare_that_is_harmed_is_written_anew(tmp_path, harm, finder):
    fill(tmp_path, 3)
    if finder == "an opening":
        HARMS[harm](tmp_path / "ledger.spare")
        assert rows_in(tmp_path) == 300
    else:
        with serve(tmp_path, "--listen=127.0.0.1:0") as served:
            HARMS[harm](tmp_path / "ledger.spare")
            eventually(lambda: check_health(served).returncode == 0)
    ruin_ledger(tmp_path)
    assert rows_in(tmp_path) == 300


@pytest.mark.parametrize("harm", HARMS)
def test_a_store_that_has_lost_both_copies_is_refused_and_left_as_it_is(tmp_path, harm):
    fill(tmp_path, 3)
    right, packs = (tmp_path / "ledger.sqlite").read_bytes(), set(tmp_path.rglob("*.pack"))
    HARMS[harm](tmp_path / "ledger.spare")
    ruin_ledger(tmp_path)
    with pytest.raises(skyweave.Unavailable, match=r"cannot be mended.*Restore a back-up"):
        skyweave.open(tmp_path)
    assert set(tmp_path.rglob("*.pack")) == packs
    (tmp_path / "ledger.sqlite").write_bytes(right)
    assert rows_in(tmp_path) == 300


def test_the_spare_of_a_copy_that_has_gone_its_own_way_mends_nothing(tmp_path):
    ours, copy = tmp_path / "ours", tmp_path / "copy"
    fill(ours, 1)
    shutil.copytree(ours, copy)
    fill(ours, 1)
    fill(copy, 3)
    shutil.copy(copy / "ledger.spare", ours)
    ruin_ledger(ours)
    with pytest.raises(skyweave.Unavailable, match="do not show that its spare has every entry"):
        skyweave.open(ours)


@pytest.mark.parametrize("scene", ["sound", "no spare", "ruined ledger"])
def test_a_kill_at_any_step_leaves_a_spare_with_all_that_anybody_has_seen(
    tmp_path, run_watched, star, scene
):
    original, store, outcomes = tmp_path / "original", tmp_path / "store", Counter()
    fill(original, 1)
    if scene == "no spare":
        (original / "ledger.spare").unlink()
    elif scene == "ruined ledger":
        ruin_ledger(original)
    for step in itertools.count(1):
        shutil.copytree(original, store)
        with ExitStack() as stack:
            # Only a sound store can be open beforehand, or this would mend it.
            early = scene == "sound" and stack.enter_context(skyweave.open(store))
            line = BINARY, "ingest", "new", star, "--key=k", "--store", store
            code = run_watched(*line, KILL_AT_STEP=str(step)).returncode
            assert code in (0, -signal.SIGKILL)
            seen = (early or stack.enter_context(skyweave.open(store))).receipt("new", "k")
        ruin_ledger(store)
        with skyweave.open(store) as sky:
            assert sky.receipt("new", "k") == seen
            assert len(sky.search("stars").to_arrow()) == 100
            assert not seen or len(sky.search("new").to_arrow()) == 1
        shutil.rmtree(store)
        outcomes[code, bool(seen)] += 1
        if code == 0:
            break
    assert outcomes.keys() == {(-signal.SIGKILL, False), (-signal.SIGKILL, True), (0, True)}


WRITER = """
    store, name = arguments
    for round in range(8):
        with skyweave.open(store) as sky:
            for key in (f"{name}-{round}-{number}" for number in range(10)):
                for _ in range(10):
                    try:
                        sky.ingest("stars", {"id": [key], "ra": [1.0], "dec": [2.0]}, key=key)
                        break
                    except (skyweave.Unavailable, skyweave.OutcomeUnknown):
                        pass
"""

LOSE_A_PAGE = """
    import os, sqlite3

    # Only a lock keeps a commit that is under way from writing its own copy of the page over this.
    lock = sqlite3.connect(arguments[0], timeout=60)
    lock.execute("BEGIN IMMEDIATE")
    os.pwrite(file := os.open(arguments[0], os.O_WRONLY), bytes(4096), 4096 * int(arguments[1]))
    os.pwrite(file, bytes(4), 24)
"""


def test_several_writers_lose_no_batch_though_the_ledger_keeps_losing_pages(tmp_path):
    def mendings():
        return len(list(tmp_path.glob("ledger.damaged/*")))

    with skyweave.open(tmp_path) as sky:
        sky.ingest("first", STAR)
    with ExitStack() as stack:
        writers = [stack.enter_context(child.start(WRITER, tmp_path, name)) for name in "abc"]

        def have_ended():
            return all(writer.poll() is not None for writer in writers)

        pages = itertools.cycle([1, 0, 2])
        while not have_ended():
            before = mendings()
            child.run(LOSE_A_PAGE, tmp_path / "ledger.sqlite", next(pages))
            eventually(lambda: mendings() > before or have_ended(), every_seconds=0.01)  # noqa: B023
        for writer in writers:
            child.finish(writer)
    with skyweave.open(tmp_path) as sky:
        ids = sky.search("stars").to_arrow()["id"].to_pylist()
    assert (len(ids), len(set(ids))) == (240, 240)
    assert mendings() > 0


def fill_disk(disk):
    with pytest.raises(OSError, match="No space"):
        (disk / "filler").write_bytes(bytes(20 << 20))


def test_a_damaged_store_on_a_full_disk_is_read_and_is_mended_once_there_is_room(tmp_path):
    with mounted(tmp_path, *SMALL_DISK):
        fill(tmp_path, 2)
        lose_page(tmp_path, "log")
        fill_disk(tmp_path)
        with skyweave.open(tmp_path) as sky:
            assert len(sky.search("stars").to_arrow()) == 200
            with pytest.raises(skyweave.Unavailable, match="cannot be mended"):
                sky.drop("stars", timeout=20)
            (tmp_path / "filler").unlink()
            sky.ingest("stars", all_sky(2, 100))
        assert rows_in(tmp_path) == 300


def test_a_store_with_no_room_for_its_spare_can_still_make_room(tmp_path):
    with mounted(tmp_path, *SMALL_DISK):
        make_a_checkpoint_due(tmp_path)
        fill(tmp_path, 1)
        (tmp_path / "ledger.spare").unlink()
        fill_disk(tmp_path)
        os.truncate(filler := tmp_path / "filler", filler.stat().st_size - 200_000)
        with serve(tmp_path, "--listen=127.0.0.1:0") as served:
            assert "no second copy" in check_health(served).stdout
            with skyweave.connect(served["url"], served["token"]) as sky:
                sky.drop("wide0")
                filler.unlink()
                sky.ingest("stars", all_sky(1, 100))
        ruin_ledger(tmp_path)
        assert rows_in(tmp_path) == 200


@pytest.mark.parametrize("release", ["5aa71dc", "9d90355"])
def test_an_earlier_releases_store_has_a_spare_once_it_has_been_read(tmp_path, release):
    archive = Path(__file__).parents[1] / f"backup/written-by-{release}.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    with skyweave.open(store := tmp_path / "store") as sky:
        expected = sky.catalogs(), rows_of(sky, "optical")
    ruin_ledger(store)
    with skyweave.open(store) as sky:
        assert (sky.catalogs(), rows_of(sky, "optical")) == expected


def test_a_spare_begins_again_at_each_checkpoint(tmp_path):
    for _ in range(4):
        make_a_checkpoint_due(tmp_path)
        with skyweave.open(tmp_path) as sky:
            for number in range(4):
                sky.expire(sky.drop(f"wide{number}"))
    assert (tmp_path / "ledger.spare").stat().st_size < 3_000_000


@pytest.mark.parametrize("late", ["ledger.spare", "ledger.sqlite"])
def test_a_copy_whose_ledger_and_spare_are_of_different_moments_goes_by_its_ledger(tmp_path, late):
    store, copy = tmp_path / "store", tmp_path / "copy"
    with skyweave.open(store) as sky:
        sky.ingest("stars", all_sky(0, 100))
        shutil.copytree(store, copy)
        sky.ingest("stars", all_sky(1, 100))
        shutil.copy(store / late, copy)
        if late == "ledger.sqlite":
            shutil.copytree(store / "segments", copy / "segments", dirs_exist_ok=True)
    expected = 100 if late == "ledger.spare" else 200
    assert rows_in(copy) == expected
    ruin_ledger(copy)
    assert rows_in(copy) == expected


def test_a_copy_that_is_made_while_batches_come_has_whole_batches_or_is_refused(tmp_path):
    def send():
        while not is_done.is_set():
            sent.append(sky.ingest("stars", all_sky(len(sent), 10)))

    store, is_done, sent = tmp_path / "store", threading.Event(), []
    with skyweave.open(store) as sky:
        sent.append(sky.ingest("stars", all_sky(0, 10)))
        (sender := threading.Thread(target=send)).start()
        least = []
        for number in range(20):
            least.append(10 * len(sent))
            subprocess.run(["cp", "-r", store, tmp_path / str(number)], capture_output=True)
        is_done.set()
        sender.join()
    for number, rows in enumerate(least):
        try:
            found = rows_in(tmp_path / str(number))
        except skyweave.Unavailable:
            continue
        assert found % 10 == 0
        assert rows <= found <= 10 * len(sent)


def syncs_in(done):
    assert done.returncode == 0, done.stderr
    return [Path(line[5:]) for line in done.stderr.splitlines() if line.startswith("sync ")]


def test_the_spare_costs_a_batch_one_sync(tmp_path, run_watched):
    def syncs(batches):
        send = f"[sky.ingest('stars', {STAR}) for _ in range({batches})]"
        program = f"import skyweave, sys; sky = skyweave.open(sys.argv[1]); {send}"
        line = sys.executable, "-c", program, tmp_path / str(batches)
        return Counter(path.name for path in syncs_in(run_watched(*line, LIST_SYNCS="1")))

    more = syncs(11) - syncs(1)
    assert (more["ledger.spare"], more["ledger.sqlite"]) == (10, 10)


def test_a_match_of_two_files_syncs_nothing(tmp_path, run_watched, star):
    files = star, shutil.copy(star, tmp_path / "twin.csv")
    program = "import skyweave, sys; print(skyweave.match(*sys.argv[1:], 1).count())"
    for line in [BINARY, "match", *files, "--radius=1"], [sys.executable, "-c", program, *files]:
        assert not syncs_in(done := run_watched(*line, LIST_SYNCS="1", TMPDIR=str(tmp_path)))
        assert "1" in done.stdout


@pytest.mark.parametrize(("place", "value"), [(18, 3), (18, 129), (60, 128), (62, 1), (63, 0)])
def test_a_damaged_header_is_not_taken_for_another_format(tmp_path, place, value):
    fill(tmp_path, 2)
    with (tmp_path / "ledger.sqlite").open("r+b") as ledger:
        ledger.seek(place)
        ledger.write(bytes([value]))
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", all_sky(7, 100))
    assert rows_in(tmp_path) == 300


def test_another_format_is_believed_if_the_spare_is_not_of_this_one_either(tmp_path):
    fill(tmp_path, 1)
    with (ledger := tmp_path / "ledger.sqlite").open("r+b") as file:
        file.seek(63)
        file.write(b"\2")
    (tmp_path / "ledger.spare").write_bytes(b"of a later release")
    before = ledger.read_bytes()
    with pytest.raises(skyweave.InvalidInput, match="upgrade Skyweave"):
        skyweave.open(tmp_path)
    assert ledger.read_bytes() == before


@pytest.mark.parametrize("reads_first", [False, True])
def test_a_ledger_that_is_deleted_under_an_open_store_is_made_again(tmp_path, reads_first):
    fill(tmp_path, 1)
    with skyweave.open(tmp_path) as sky, skyweave.open(tmp_path) as other:
        (tmp_path / "ledger.sqlite").unlink()
        if reads_first:
            assert sky.search("stars").count() == 100
        sky.ingest("stars", all_sky(7, 100), timeout=5)
        assert sky.search("stars").count() == 200
        other.ingest("stars", all_sky(8, 100))
        assert sky.search("stars").count() == 300
    assert rows_in(tmp_path) == 300
