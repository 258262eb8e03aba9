"""`Sky.submit` gives what `ingest` would, while many batches are under way."""

import subprocess
import sys
import threading
from concurrent.futures import Future

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from skyweave import _outbox


def part(number):
    return {"id": [number], "ra": [10 + number / 100], "dec": [20.0]}


def ids_in(sky, catalog):
    return sorted(sky.search(catalog).to_arrow()["id"].to_pylist())


def test_each_future_has_the_receipt_of_its_own_batch(sky, name, stored):
    count = _outbox.MOST_BATCHES + 100
    stars = stored(pa.concat_tables(pa.table(part(number)) for number in range(count)))
    futures = [
        sky.submit(name, part(number), key=f"k{number}", match=stars, radius=1)
        for number in range(count)
    ]
    for number, future in enumerate(futures):
        receipt = future.result()
        assert receipt.key == f"k{number}"
        assert receipt.matches[stars]["right_id"].to_pylist() == [number]
    assert len({future.result().version for future in futures}) == count
    assert futures[7].result() == sky.ingest(name, part(7), key="k7", match=stars, radius=1)
    assert ids_in(sky, name) == list(range(count))


def test_the_caller_may_reuse_its_arrays_at_once(sky, name):
    rows = {"id": np.zeros(3, np.int64), "ra": np.ones(3), "dec": np.ones(3)}
    futures = []
    for number in range(30):
        rows["id"][:] = range(3 * number, 3 * number + 3)
        futures.append(sky.submit(name, rows))
        rows["id"][:] = -1
    assert sum(future.result().rows for future in futures) == 90
    assert ids_in(sky, name) == list(range(90))


def test_a_stream_and_a_file_are_sent_whole(sky, name, tmp_path):
    batches = [pa.record_batch(part(number)) for number in range(5)]
    (tmp_path / "more.csv").write_text("id,ra,dec\n5,1.5,2.5\n")
    stream = pa.RecordBatchReader.from_batches(batches[0].schema, iter(batches))
    futures = [sky.submit(name, table) for table in (stream, tmp_path / "more.csv")]
    assert [future.result().rows for future in futures] == [5, 1]
    assert ids_in(sky, name) == list(range(6))


def test_a_bad_batch_fails_alone(sky, name):
    def broken():
        yield pa.record_batch(part(9))
        raise OSError("the disk is gone")

    sky.ingest(name, part(0), key="taken")
    conflict = sky.submit(name, part(1), key="taken")
    invalid = sky.submit(name, {**part(2), "dec": [91.0]})
    with pytest.raises(skyweave.InvalidInput, match="radius"):
        sky.submit(name, part(3), radius=1)
    with pytest.raises(skyweave.InvalidInput, match="the disk is gone"):
        sky.submit(name, pa.RecordBatchReader.from_batches(pa.table(part(9)).schema, broken()))
    good = sky.submit(name, part(4))

    assert isinstance(conflict.exception(), skyweave.Conflict)
    assert isinstance(invalid.exception(), skyweave.InvalidInput)
    assert not good.cancel()
    assert good.result().rows == 1
    assert ids_in(sky, name) == [0, 4]


def test_a_timeout_while_copying_is_raised_by_the_future(sky, name):
    may_go_on = threading.Event()

    def stalled():
        may_go_on.wait()
        yield pa.record_batch(part(0))

    rows = pa.RecordBatchReader.from_batches(pa.table(part(0)).schema, stalled())
    try:
        future = sky.submit(name, rows, key="one", timeout=0.05)
    finally:
        may_go_on.set()
    assert isinstance(future.exception(), skyweave.OutcomeUnknown)


def test_a_full_outbox_holds_back_senders_but_not_callbacks(tmp_path, monkeypatch):
    monkeypatch.setattr(_outbox, "MOST_BATCHES", 1)
    sky, chained = skyweave.open(tmp_path), Future()

    def send_more(_):
        if threading.current_thread() is not sender and not chained.done():
            chained.set_result([sky.submit("more", part(number)) for number in range(3)])

    sender, futures = threading.current_thread(), []
    while not chained.done() or len(futures) < 10:
        futures.append(sky.submit("night", part(len(futures))))
        futures[-1].add_done_callback(send_more)
    versions = [future.result().version for future in futures]
    assert versions == sorted(versions)
    assert [future.result().rows for future in chained.result()] == [1, 1, 1]


def test_a_callback_that_exits_leaves_later_futures_working(tmp_path):
    sky, sender, has_exited = skyweave.open(tmp_path), threading.current_thread(), threading.Event()

    def leave(_):
        if threading.current_thread() is not sender:
            has_exited.set()
            sys.exit()

    while not has_exited.is_set():
        future = sky.submit("night", part(0))
        future.add_done_callback(leave)
        future.result(timeout=120)
    assert sky.submit("night", part(1)).result(timeout=120).rows == 1


def test_batches_under_way_outlast_closing_and_exiting(tmp_path):
    program = """if True:
        import sys, skyweave
        with skyweave.open(sys.argv[1]) as sky:
            for number in range(100):
                sky.submit("night", {"id": [number], "ra": [1.0], "dec": [2.0]})
    """
    subprocess.run([sys.executable, "-c", program, tmp_path], check=True)
    assert ids_in(skyweave.open(tmp_path), "night") == list(range(100))


def run_to_its_exit(folder, program):
    """Gives what a program wrote to its standard error."""
    start = """if True:
        import atexit, sys, threading
        atexit.register(lambda: last())
        import skyweave
        sky, last = skyweave.open(sys.argv[1]), lambda: None

        def send(number, dec=2.0):
            rows = {"id": [number], "ra": [1.0], "dec": [dec]}
            return sky.submit("night", rows, key=f"v{number}")
    """
    line = [sys.executable, "-c", start + program, folder]
    return subprocess.run(line, check=True, capture_output=True, text=True, timeout=120).stderr


def test_batches_that_exit_handlers_submit_are_waited_for(tmp_path):
    program = """
        def from_a_thread():
            (thread := threading.Thread(target=lambda: futures.append(send(0)))).start()
            thread.join()

        def last():
            futures.append(send(2))
            print([future.done() for future in futures], file=sys.stderr)

        futures = []
        atexit.register(lambda: futures.append(send(1)))
        # Later versions start no threads at exit.
        atexit.register(from_a_thread) if sys.version_info < (3, 12) else from_a_thread()
    """
    assert run_to_its_exit(tmp_path, program) == "[True, True, True]\n"
    assert ids_in(skyweave.open(tmp_path), "night") == [0, 1, 2]


def test_a_daemon_that_goes_on_submitting_does_not_keep_python_alive(tmp_path):
    # No batch's callback ends before the next batch has begun, so there is always one under way.
    program = """
        def camera():
            earlier = threading.Event()
            for number in range(10**9):
                future, later = send(number), threading.Event()
                wait = lambda _, later=later: threading.current_thread().daemon or later.wait()
                future.add_done_callback(wait)
                earlier.set(), running.set()
                earlier = later

        running = threading.Event()
        threading.Thread(target=camera, daemon=True).start()
        running.wait()
    """
    assert run_to_its_exit(tmp_path, program) == ""


def test_an_error_that_nobody_reads_is_logged_once(tmp_path):
    program = """
        send(1, dec=91.0)
        kept = send(2, dec=91.0)
        send(3, dec=91.0).exception()
        send(4)
        last = lambda: send(5, dec=91.0)
    """
    said = sorted(run_to_its_exit(tmp_path, program).splitlines())
    assert [line.split("'")[1] for line in said] == ["v1", "v2", "v5"]
    assert all("InvalidInput" in line for line in said)


def test_a_chain_of_callbacks_is_sent_to_its_end(tmp_path):
    program = """
        def go_on(number):
            if number < 600:
                send(number).add_done_callback(lambda _: go_on(number + 1))

        go_on(0)
    """
    assert run_to_its_exit(tmp_path, program) == ""
    assert ids_in(skyweave.open(tmp_path), "night") == list(range(600))


def test_a_forked_worker_logs_a_refusal_that_it_never_reads(tmp_path):
    program = """
import multiprocessing, sys, skyweave
futures = []
def work():
    sky = skyweave.open(sys.argv[1])
    futures.append(sky.submit("stars", dict(id=[1], ra=[1.0], dec=[99.0]), key="bad"))
multiprocessing.get_context("fork").Process(target=work).start()
"""
    line = [sys.executable, "-c", program, tmp_path / "sky"]
    said = subprocess.run(line, capture_output=True, text=True, check=True).stderr
    assert said.count("batch 'bad' for 'stars' failed") == 1
