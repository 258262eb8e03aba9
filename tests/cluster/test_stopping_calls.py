"""Every call takes a timeout and stops on Ctrl-C, whatever it is waiting for."""

import fcntl
import gzip
import inspect
import os
import shutil
import signal
import socket
import subprocess
import sys
import termios
import threading
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import skyweave
from tests.local_cluster import BINARY, Cluster, eventually
from tests.skies import crowds

STARS = crowds(1)
SOON_SECONDS = 0.2

# A client gives a silent gateway up by itself after five seconds, so an earlier end is our doing.
AT_THE_LATEST_SECONDS = 4.5

CALLS = {
    "Sky.ingest": lambda sky, _, **limit: sky.ingest("more", STARS, **limit),
    "Sky.receipt": lambda sky, _, **limit: sky.receipt("stars", "first", **limit),
    "Sky.batches": lambda sky, _, **limit: sky.batches("stars", **limit),
    "Sky.follow": lambda sky, _, **limit: sky.follow("stars", **limit),
    "Sky.match": lambda sky, _, **limit: sky.match("stars", "stars", 1, **limit),
    "Sky.group": lambda sky, _, **limit: sky.group("stars", 1, **limit),
    "Sky.search": lambda sky, _, **limit: sky.search("stars", **limit),
    "Sky.sql": lambda sky, _, **limit: sky.sql("SELECT 1", **limit),
    "Sky.explain": lambda sky, _, **limit: sky.explain("SELECT 1", **limit),
    "Sky.export": lambda sky, _, **limit: sky.export("stars", "stars.parquet", **limit),
    "Sky.plot_density": lambda sky, _, **limit: sky.plot_density("stars", **limit),
    "Sky.catalogs": lambda sky, _, **limit: sky.catalogs(**limit),
    "Sky.queries": lambda sky, _, **limit: sky.queries(**limit),
    "Sky.cancel": lambda sky, _, **limit: sky.cancel("0", **limit),
    "Sky.retract": lambda sky, _, **limit: sky.retract("stars", "first", **limit),
    "Sky.retain": lambda sky, _, **limit: sky.retain("stars", days=1, **limit),
    "Sky.withdraw": lambda sky, _, **limit: sky.withdraw("stars", ids=[1], key="k", **limit),
    "Sky.put_regions": lambda sky, _, **limit: sky.put_regions(
        "watch", {"a": skyweave.Cone(0, 0, 1)}, **limit
    ),
    "Sky.merge_objects": lambda sky, _, **limit: sky.merge_objects("stars", {1: 2}, **limit),
    "Sky.drop": lambda sky, _, **limit: sky.drop("stars", **limit),
    "Sky.expire": lambda sky, _, **limit: sky.expire(1, **limit),
    "Sky.rename": lambda sky, _, **limit: sky.rename("stars", "other", **limit),
    "Sky.share": lambda sky, _, **limit: sky.share("stars", "ada", **limit),
    "Sky.unshare": lambda sky, _, **limit: sky.unshare("stars", "ada", **limit),
    "Sky.transfer": lambda sky, _, **limit: sky.transfer("stars", "ada", **limit),
    "Sky.space": lambda sky, _, **limit: sky.space(**limit),
    "Sky.set_quota": lambda sky, _, **limit: sky.set_quota("ada", 1, **limit),
    "Result.count": lambda _, pairs, **limit: pairs.count(**limit),
    "Result.head": lambda _, pairs, **limit: pairs.head(**limit),
    "Result.write": lambda _, pairs, **limit: pairs.write("pairs.fits", **limit),
    "Result.save": lambda _, pairs, **limit: pairs.save("pairs", **limit),
    "Result.batches": lambda _, pairs, **limit: next(pairs.batches(**limit)),
    "Result.to_arrow": lambda _, pairs, **limit: pairs.to_arrow(**limit),
    "Result.to_pandas": lambda _, pairs, **limit: pairs.to_pandas(**limit),
    "Result.to_astropy": lambda _, pairs, **limit: pairs.to_astropy(**limit),
    "Result.partitions": lambda _, pairs, **limit: pairs.partitions(**limit),
    "Result.to_dask": lambda _, pairs, **limit: pairs.to_dask(**limit),
    "Result.plot_separations": lambda _, pairs, **limit: pairs.plot_separations(**limit),
}


@contextmanager
def ctrl_c_when(is_time):
    """Presses Ctrl-C once a call has begun and `is_time()`, and expects that to end the block."""

    def is_in_a_call():
        frames = traceback.walk_stack(sys._current_frames()[threading.main_thread().ident])
        return any(frame.f_globals.get("__package__") == "skyweave" for frame, _ in frames)

    def press():
        eventually(lambda: is_over.is_set() or (is_time() and is_in_a_call()), every_seconds=0.01)
        if not is_over.is_set():
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    is_over, finger = threading.Event(), threading.Thread(target=press)
    former = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            finger.start()
            yield
    finally:
        is_over.set()
        finger.join()
        signal.signal(signal.SIGINT, former)


def assert_stops(call, within_seconds=AT_THE_LATEST_SECONDS):
    """Stops `call` by its timeout, and then a second one by Ctrl-C."""
    began = time.monotonic()
    with pytest.raises((skyweave.Unavailable, skyweave.OutcomeUnknown)):
        call(timeout=SOON_SECONDS)
    assert time.monotonic() - began < within_seconds
    began = time.monotonic()
    with ctrl_c_when(lambda: time.monotonic() > began + SOON_SECONDS):
        call(timeout=60)
    assert time.monotonic() - began < within_seconds


@pytest.fixture(scope="module")
def one_gateway(shared_folder):
    # The first use of each would import it inside a timed call.
    import skyweave._frames
    import skyweave._plots  # noqa: F401

    with shared_folder("stopping-calls") as folder, Cluster(folder, "--gateways=1") as cluster:
        cluster.connect().ingest("stars", STARS, key="first")
        yield cluster


def test_the_list_has_every_public_call():
    public = {
        f"{kind.__name__}.{name}"
        for kind in (skyweave.Sky, skyweave.Result)
        for name, _ in inspect.getmembers(kind, inspect.isfunction)
        if not name.startswith("_")
    }
    # `submit` returns at once, so there is no call for Ctrl-C to stop. It has the next test.
    assert public - {"Sky.close", "Sky.submit"} == CALLS.keys()


def test_a_batch_that_is_submitted_to_a_frozen_gateway_times_out(one_gateway):
    sky, gateways = one_gateway.connect("reader"), one_gateway.processes(role="gateway")
    one_gateway.send(gateways, signal.SIGSTOP)
    try:
        future = sky.submit("more", STARS, timeout=SOON_SECONDS)
        with pytest.raises((skyweave.Unavailable, skyweave.OutcomeUnknown)):
            future.result(AT_THE_LATEST_SECONDS)
    finally:
        one_gateway.send(gateways, signal.SIGCONT)


@pytest.mark.parametrize("name", CALLS)
def test_a_call_to_a_frozen_gateway_stops(one_gateway, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    # The gateway may carry out what it finds waiting when it wakes, so this user may only read.
    sky, gateways = one_gateway.connect("reader"), one_gateway.processes(role="gateway")
    pairs = sky.match("stars", "stars", 1)
    one_gateway.send(gateways, signal.SIGSTOP)
    try:
        assert_stops(lambda **limit: CALLS[name](sky, pairs, **limit))
    finally:
        one_gateway.send(gateways, signal.SIGCONT)
    assert not os.listdir(tmp_path)


@pytest.fixture(scope="module")
def endless_survey(tmp_path_factory):
    """A folder of CSV that has 30,000 million rows. They are copies, for links are read once."""
    folder = tmp_path_factory.mktemp("survey")
    rows = gzip.compress(b"1,10.5,20.5\n" * 100_000)
    contents = gzip.compress(b"id,ra,dec\n") + rows * 300
    for number in range(1000):
        (folder / f"{number}.csv.gz").write_bytes(contents)
    yield folder
    shutil.rmtree(folder)


def is_any_table_being_opened():
    names = []
    for thread in Path("/proc/self/task").iterdir():
        try:
            names.append((thread / "comm").read_text())
        except OSError:
            continue  # It has just ended.
    return any(name.startswith("skyweave-open") for name in names)


def test_finding_the_types_of_csv_stops_and_leaves_no_work(endless_survey, tmp_path):
    sky = skyweave.open(tmp_path)
    assert_stops(lambda **limit: sky.ingest("survey", endless_survey, **limit), 30)
    assert_stops(lambda **limit: sky.match(endless_survey, endless_survey, 1, **limit), 30)
    eventually(lambda: not is_any_table_being_opened(), within_seconds=60)
    with pytest.raises(skyweave.OutcomeUnknown, match="key 'dr1' may have been used"):
        sky.ingest("survey", endless_survey, key="dr1", timeout=SOON_SECONDS)


@pytest.mark.parametrize(
    "command",
    [("ingest", "a", "{}"), ("match", "{}", "{}", "-r1"), ("sql", "SELECT 1", "--table=a={}")],
)
def test_a_command_heeds_its_timeout_while_it_opens_files(endless_survey, tmp_path, command):
    words = [word.format(endless_survey) for word in command]
    line = [BINARY, *words, "--store", tmp_path, "--timeout=1"]
    assert "timed out" in subprocess.run(line, capture_output=True, text=True, timeout=60).stderr


@pytest.mark.parametrize(
    "command", [("search", "stars"), ("sql", "-")], ids=["unread", "unwritten"]
)
def test_a_command_heeds_its_timeout_while_it_waits_for_a_pipe(tmp_path, command):
    # These rows are more than a pipe holds.
    ids = np.arange(20_000)
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", {"id": ids, "ra": ids / 7001, "dec": ids / 9001})
    line, pipe = [BINARY, *command, "--store", tmp_path, "--timeout=2"], subprocess.PIPE
    with subprocess.Popen(line, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        assert process.wait(timeout=60) == 6
        assert "timed out" in process.stderr.read()


@contextmanager
def blocked(kind):
    """A terminal that is paused, as by Ctrl-S, or a pipe that is full."""
    reader, writer = os.openpty() if kind == "terminal" else os.pipe()
    if kind == "terminal":
        termios.tcflow(writer, termios.TCOOFF)
    else:
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    try:
        yield writer
    finally:
        os.close(writer)
        os.close(reader)


@pytest.mark.parametrize("kind", ["terminal", "pipe"])
def test_a_command_heeds_its_timeout_while_both_its_outputs_are_blocked(tmp_path, kind):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", STARS)
    line = [BINARY, "search", "stars", "--store", tmp_path, "--timeout=1"]
    with blocked(kind) as output:
        # Without a known kind of terminal there would be no bar.
        settings = {"env": os.environ | {"TERM": "xterm"}, "timeout": 60}
        assert subprocess.run(line, stdout=output, stderr=output, **settings).returncode == 6


def test_a_change_whose_result_cannot_be_printed_does_not_claim_that_nothing_was_done(tmp_path):
    with skyweave.open(tmp_path) as sky:
        sky.ingest("stars", STARS)
    with open("/dev/full", "w") as full:
        line = [BINARY, "drop", "stars", "--store", tmp_path]
        assert subprocess.run(line, stdout=full).returncode == 7
    assert not skyweave.open(tmp_path).catalogs()


def test_verify_heeds_its_timeout_while_it_reads_the_claims(endless_survey, tmp_path):
    skyweave.open(tmp_path).ingest("stars", STARS)
    line = [BINARY, "verify", "stars", "stars", endless_survey, "-r1"]
    line += ["--store", tmp_path, "--timeout=1"]
    assert "timed out" in subprocess.run(line, capture_output=True, text=True, timeout=60).stderr


def test_waiting_for_a_store_that_another_process_is_tidying_stops(tmp_path):
    skyweave.open(tmp_path).close()
    with (tmp_path / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        line = [BINARY, "catalogs", "--store", tmp_path, "--timeout=1"]
        refusal = subprocess.run(line, capture_output=True, text=True, timeout=60).stderr
        assert "timed out" in refusal

        # If Ctrl-C is not heeded, this ends the wait, so that the test fails and does not hang.
        (rescue := threading.Timer(60, fcntl.flock, [lock, fcntl.LOCK_UN])).start()
        began = time.monotonic()
        try:
            with ctrl_c_when(lambda: time.monotonic() > began + SOON_SECONDS):
                skyweave.open(tmp_path)
        finally:
            rescue.cancel()
        assert time.monotonic() - began < 60
    assert not skyweave.open(tmp_path).catalogs()


def test_waiting_for_a_silent_bucket_stops(tmp_path, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{silent.getsockname()[1]}")
        for name in "AWS_SKIP_SIGNATURE", "AWS_ALLOW_HTTP":
            monkeypatch.setenv(name, "true")
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        sky = skyweave.open(tmp_path)
        assert_stops(lambda **limit: sky.ingest("a", "s3://bucket/a.parquet", **limit), 20)


def test_writing_fits_stops_after_all_its_rows_have_come(tmp_path):
    sky, random, rows = skyweave.open(tmp_path / "sky"), np.random.default_rng(0), 4_000_000
    sky.ingest(
        "stars", {"id": np.arange(rows), "ra": random.random(rows), "dec": random.random(rows)}
    )
    (folder := tmp_path / "out").mkdir()
    # Nothing is written to the file until all the rows have come.
    with ctrl_c_when(lambda: any(file.stat().st_size for file in folder.iterdir())):
        sky.search("stars").write(folder / "stars.fits.gz")
    assert not os.listdir(folder)
