"""A store is shared with other processes, survives a fork, and never holds up an exit."""

import json
from collections import Counter

import pyarrow as pa
import pytest

import skyweave
from tests import brute_force
from tests.embedded import child
from tests.skies import crowds, rows_of

SENDER = """
    import json
    from tests.skies import crowds

    sys.stdin.readline()
    sky, first = skyweave.open(arguments[0], rows_per_cell=100), int(arguments[1])
    for seed in range(first, first + 10):
        visit = crowds(seed, rows=40, first_id=100 * seed)
        pairs = sky.ingest("night", visit, match="night", radius=3).matches["night"]
        for pair in pairs.to_pylist():
            print(json.dumps(sorted([pair["left_id"], pair["right_id"]])))
"""


def test_processes_that_share_a_new_folder_report_each_pair_once(tmp_path):
    senders = [child.start(SENDER, tmp_path / "store", first) for first in (0, 10, 20)]
    for sender in senders:
        print(file=sender.stdin, flush=True)
    lines = [line for sender in senders for line in child.finish(sender).splitlines()]
    night = pa.concat_tables(crowds(seed, rows=40, first_id=100 * seed) for seed in range(30))
    expected = Counter(row[:2] for row in brute_force.match(night, night, 3))
    assert Counter(tuple(json.loads(line)) for line in lines) == expected
    assert rows_of(skyweave.open(tmp_path / "store"), "night") == night.sort_by("id")


def test_an_open_store_sees_what_another_process_commits(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("night", crowds(99, rows=5))
        child.run(SENDER, tmp_path, 0)
        assert sky.search("night").count() == 405


def test_a_forked_child_is_told_to_open_the_store_again_and_can(tmp_path):
    program = """
        import os
        from tests.skies import crowds

        sky = skyweave.open(arguments[0])
        sky.ingest("stars", crowds(1), key="first")
        sky.sql("select 1").count()
        if os.fork() == 0:
            for call in (sky.catalogs, lambda: sky.ingest("stars", crowds(1), key="first")):
                try:
                    call()
                except skyweave.InvalidInput as error:
                    print("open it again" in str(error))
            sky = skyweave.open(arguments[0])
            sky.ingest("stars", crowds(2).to_reader())
            sky.sql("select * from stars", timeout=60).count()
            sys.exit()
        print(os.wait()[1], sky.search("stars").count())
    """
    assert child.run(program, tmp_path).split() == ["True", "True", "0", "1400"]


def test_a_child_that_is_forked_during_its_parents_first_ingest_can_ingest(tmp_path):
    program = """
        import os, signal, threading

        star = {"id": [1], "ra": [10.0], "dec": [20.0]}
        is_importing, is_forking = threading.Event(), threading.Event()

        def hold_up_pandas(event, details):
            if event == "import" and details[0] == "pandas":
                is_importing.set()
                is_forking.wait()

        sys.addaudithook(hold_up_pandas)
        os.register_at_fork(before=is_forking.set)
        sky = skyweave.open(arguments[0])
        sender = threading.Thread(target=sky.ingest, args=("stars", star))
        sender.start()
        is_importing.wait()
        if (forked := os.fork()) == 0:
            signal.alarm(50)
            skyweave.open(arguments[0]).ingest("stars", star)
            os._exit(0)
        sender.join()
        print(os.waitpid(forked, 0)[1], sky.search("stars").count())
    """
    assert child.run(program, tmp_path).split() == ["0", "2"]


def test_a_child_that_is_forked_during_its_parents_first_match_can_match():
    program = """
        import os, signal, tempfile, threading

        star = {"id": [1], "ra": [10.0], "dec": [20.0]}
        is_finding, is_forking = threading.Event(), threading.Event()
        find_folder = tempfile._get_default_tempdir

        def held_up():
            is_finding.set()
            is_forking.wait()
            return find_folder()

        def open_after_the_fork(*given, **options):
            has_forked.wait()
            return open_store(*given, **options)

        has_forked, open_store = threading.Event(), skyweave.opening.open
        skyweave.opening.open = open_after_the_fork
        tempfile.tempdir, tempfile._get_default_tempdir = None, held_up
        os.register_at_fork(before=is_forking.set)
        matcher = threading.Thread(target=skyweave.match, args=(star, star, 1))
        matcher.start()
        is_finding.wait()
        forked = os.fork()
        has_forked.set()
        if forked == 0:
            signal.alarm(50)
            os._exit(len(skyweave.match(star, dict(star), 1)) - 1)
        matcher.join()
        print(os.waitpid(forked, 0)[1])
    """
    assert child.run(program).split() == ["0"]


def test_a_child_can_open_a_store_though_its_fork_began_before_the_first_was_opened(tmp_path):
    program = """
        import ctypes, os, signal, threading, time

        has_begun, is_over = threading.Event(), threading.Event()

        def keep_opening():
            while not is_over.is_set():
                skyweave.open(f"{arguments[0]}/parent").close()
                has_begun.set()

        @ctypes.CFUNCTYPE(None)
        def begin_during_the_fork():
            threading.Thread(target=keep_opening).start()
            has_begun.wait(0.3)
            time.sleep(0.002)

        getattr(ctypes.CDLL(None), "__register_atfork")(begin_during_the_fork, None, None, None)
        if (forked := os.fork()) == 0:
            signal.alarm(50)
            skyweave.open(f"{arguments[0]}/child")
            os._exit(0)
        is_over.set()
        print(os.waitpid(forked, 0)[1])
    """
    assert child.run(program, tmp_path).split() == ["0"]


def test_a_forked_child_neither_keeps_its_parents_store_in_use_nor_lets_go_of_it(tmp_path):
    program = """
        import multiprocessing, os, pathlib
        from tests.skies import crowds

        def packs_after_an_opening():
            skyweave.open(arguments[0]).close()
            return len(list(pathlib.Path(arguments[0]).glob("segments/*.pack")))

        sky = skyweave.open(arguments[0])
        sky.ingest("stars", crowds(1))
        sky.expire(sky.drop("stars"))
        if os.fork() == 0:
            sky.close()
            os._exit(0)
        os.wait()
        with multiprocessing.get_context("fork").Pool(1):
            print(packs_after_an_opening())
            sky.close()
            print(packs_after_an_opening())
    """
    assert child.run(program, tmp_path).split() == ["1", "0"]


READER = """
    import sqlite3, time

    ledger = sqlite3.connect(arguments[0] + "/ledger.sqlite")
    ledger.execute("BEGIN")
    print(ledger.execute("SELECT count(*) FROM log").fetchall())
    sys.stdin.readline()
    time.sleep(1)
"""


def test_a_child_that_is_forked_while_a_thread_commits_can_use_the_store(tmp_path):
    program = """
        import os, signal, threading
        from tests.embedded import child
        from tests.local_cluster import eventually

        star = {"id": [1], "ra": [10.0], "dec": [20.0]}
        sky = skyweave.open(arguments[0])
        sky.ingest("stars", star)
        # Another process reads the ledger, so the commit waits there with its lock taken.
        reader = child.start(arguments[1], arguments[0])
        reader.stdout.readline()
        sender = threading.Thread(target=sky.ingest, args=("stars", star))
        sender.start()
        eventually(lambda: os.path.getsize(arguments[0] + "/ledger.sqlite-journal"))
        print(file=reader.stdin, flush=True)
        if (forked := os.fork()) == 0:
            signal.alarm(50)
            skyweave.open(arguments[0]).ingest("stars", star)
            os._exit(0)
        sender.join()
        print(os.waitpid(forked, 0)[1], sky.search("stars").count())
    """
    assert child.run(program, tmp_path, READER).split() == ["0", "3"]


@pytest.mark.parametrize(
    "last_words",
    [
        "batches = sky.search('stars').batches(); next(batches)",
        "pyarrow.dataset.Scanner.from_batches(sky.match('stars', 'stars', 3600)).head(3)",
        "pyarrow.dataset.Scanner.from_batches(sky.search('stars')).head(3)",
        "give_up(itertools.repeat(batch))",
        "give_up(time.sleep(600) for _ in range(1))",
        "in_background(lambda: sky.match('stars', 'stars', 3600).count())",
        "in_background(lambda: sky.ingest('more', stream(itertools.repeat(batch))))",
    ],
)
def test_python_exits_cleanly_with_work_unfinished(tmp_path, last_words):
    program = """
        import contextlib, itertools, threading, time
        import pyarrow as pa, pyarrow.dataset
        from tests.skies import all_sky

        sky, [batch] = skyweave.open(arguments[0]), all_sky(1, 200_000).to_batches()
        sky.ingest("stars", batch)

        def stream(batches):
            return pa.RecordBatchReader.from_batches(batch.schema, batches)

        def give_up(batches):
            with contextlib.suppress(skyweave.Unavailable, skyweave.OutcomeUnknown):
                sky.ingest("more", stream(batches), timeout=0.2)

        def in_background(work):
            thread = threading.Thread(target=lambda: [work() for _ in range(10**9)], daemon=True)
            thread.start()
            time.sleep(0.2)

        exec(arguments[1])
    """
    child.run(program, tmp_path, last_words)


def test_files_and_arrow_need_no_other_library(tmp_path):
    (tmp_path / "stars.csv").write_text("id,ra,dec\n1,1,1\n2,1,1\n")
    program = """
        sky = skyweave.open(arguments[0])
        sky.ingest("stars", arguments[1], match="stars", radius=1)
        pairs = sky.match(sky.search("stars").to_arrow(), "stars", radius=1).to_arrow()
        print(len(pairs), *{"astropy", "pandas", "polars"} & sys.modules.keys())
    """
    assert child.run(program, tmp_path / "store", tmp_path / "stars.csv") == "4\n"
