"""A caller's stream may fail, stall or call back, and a call still ends as it should."""

import os
import queue
import signal
import sys
import threading
import time
import traceback
from contextlib import contextmanager

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pytest

import skyweave
from skyweave import _exiting
from tests.local_cluster import eventually
from tests.skies import crowds, exists, rows_of

STARS = crowds(1)
[FIRST, SECOND] = STARS.to_batches(350)

# An ingest that has failed takes at most this long more to find that its key is unused.
LAST_LOOK_SECONDS = 0.5


def stream(meanwhile):
    """Half of the stars, then a call of `meanwhile`, and then the other half."""

    def batches():
        yield FIRST
        meanwhile()
        yield SECOND

    return pa.RecordBatchReader.from_batches(STARS.schema, batches())


def polars_stream(table):
    """A stream that says nothing when it is read again, and gives only what is left."""
    return pl.from_arrow(table).lazy().collect_batches(chunk_size=10)


@pytest.fixture
def stall():
    """Waits until the test is over."""
    over = threading.Event()
    yield lambda: over.wait(60)
    over.set()


@pytest.fixture(params=["ingest", "match"])
def send(request, sky, name):
    """Each of the calls that read a stream."""
    if request.param == "ingest":
        return lambda table, **options: sky.ingest(name, table, key="k", **options)
    return lambda table, **options: sky.match(table, STARS, radius=1, **options)


def test_a_stream_that_raises_applies_nothing(sky, name, send):
    with pytest.raises(skyweave.InvalidInput, match="ZeroDivisionError") as raised:
        send(stream(lambda: 1 / 0))
    assert isinstance(raised.value.__cause__, ZeroDivisionError)
    assert not exists(sky, name)


def test_an_outage_in_the_middle_of_a_result_is_reported_as_one(sky, name, monkeypatch):
    def break_off(self):
        yield FIRST
        raise skyweave.Unavailable("a rack is down")

    result = sky.sql("SELECT * FROM t", tables={"t": STARS})
    monkeypatch.setattr(skyweave.Result, "batches", break_off)
    with pytest.raises(skyweave.Unavailable, match="a rack is down"):
        sky.ingest(name, result)
    # An earlier call may have stored a batch under this key.
    with pytest.raises(skyweave.OutcomeUnknown, match="a rack is down"):
        sky.ingest(name, result, key="k")
    assert not exists(sky, name)
    monkeypatch.undo()
    assert sky.ingest(name, result, key="k").rows == STARS.num_rows


def test_a_stream_that_changes_its_columns_applies_nothing(sky, name, send):
    swapped = SECOND.select(["id", "dec", "ra", "mag"])
    with pytest.raises(skyweave.InvalidInput):
        send(pa.RecordBatchReader.from_batches(STARS.schema, iter([FIRST, swapped])))
    assert not exists(sky, name)


def test_what_a_failed_call_left_of_a_stream_does_not_pass_for_the_whole(sky, name, send):
    stars = stream(lambda: None)
    with pytest.raises(skyweave.InvalidInput, match="no column"):
        send(stars, ra="misspelt")
    with pytest.raises(skyweave.InvalidInput, match="make a new one"):
        send(stars)
    assert not exists(sky, name)


@pytest.mark.parametrize("kind", ["Polars", "iterators"])
def test_nor_does_what_it_left_of_any_other_table_that_is_read_once(sky, name, send, kind):
    stars = {
        "Polars": lambda: polars_stream(STARS),
        "iterators": lambda: {key: iter(values) for key, values in STARS.to_pydict().items()},
    }[kind]()
    with pytest.raises(skyweave.InvalidInput, match="no column"):
        send(stars, ra="misspelt")
    with pytest.raises(skyweave.InvalidInput, match=r"make a new one|an earlier call"):
        send(stars)
    assert not exists(sky, name)


def test_a_query_of_a_file_may_rightly_have_no_rows_the_second_time(sky, name, tmp_path):
    pl.from_arrow(STARS).write_csv(path := tmp_path / "latest.csv")
    frame = pl.scan_csv(path).filter(pl.col("id") >= 0)
    assert sky.ingest(name, frame).rows == len(STARS)
    pl.from_arrow(STARS).with_columns(id=-1).write_csv(path)
    assert sky.ingest(name, frame).rows == 0


def test_a_feeder_lets_go_of_its_stream_while_an_exit_still_waits_for_it(sky, name, monkeypatch):
    def leave():
        holds.put(hasattr(threading.current_thread(), "_reader"))
        really_leave()

    holds, really_leave = queue.Queue(), _exiting.leave
    monkeypatch.setattr(_exiting, "leave", leave)
    sky.ingest(name, stream(lambda: None))
    assert holds.get(timeout=60) is False


def test_an_empty_slice_of_text_is_no_rows(sky, name):
    rows = pa.record_batch({"id": list("abcd"), "ra": [1.0] * 4, "dec": [0.0] * 4})
    slices = [rows.slice(0, 2), rows.slice(2, 0), rows.slice(2)]
    assert sky.ingest(name, pa.RecordBatchReader.from_batches(rows.schema, slices)).rows == 4
    assert sky.ingest(name, pa.Table.from_batches(slices)).rows == 4
    assert sky.ingest(name, slices[1]).rows == 0


def test_the_items_of_empty_lists_may_be_such_a_slice(sky):
    lists = pa.ListArray.from_arrays([0, 0, 0], pa.array(list("abcd")).slice(2, 0))
    selected = sky.sql("SELECT * FROM t", tables={"t": pa.table({"x": lists})})
    assert selected.to_arrow()["x"].to_pylist() == [[], []]


@contextmanager
def timing_out(seconds):
    """Expects `Unavailable`. Only a call whose last look has timed out too may be in doubt."""
    errors, began = (skyweave.Unavailable, skyweave.OutcomeUnknown), time.monotonic()
    with pytest.raises(errors, match="timed out") as raised:
        yield seconds
    if time.monotonic() - began < seconds + LAST_LOOK_SECONDS:
        assert raised.type is skyweave.Unavailable


def test_a_stream_that_stalls_times_out_and_applies_nothing(sky, name, send, stall):
    with timing_out(0.3) as timeout:
        send(stream(stall), timeout=timeout)
    assert not exists(sky, name)


def test_without_a_key_it_is_never_in_doubt(sky, name, stall):
    with pytest.raises(skyweave.Unavailable, match="timed out"):
        sky.ingest(name, stream(stall), timeout=0.3)
    assert not exists(sky, name)


def test_an_endless_stream_is_let_go_when_its_call_ends(send):
    readers = set()

    def endless():
        while True:
            readers.add(threading.current_thread())
            time.sleep(0.001)
            yield FIRST

    with timing_out(0.2) as timeout:
        send(pa.RecordBatchReader.from_batches(STARS.schema, endless()), timeout=timeout)
    # The call may have timed out before its reader had a turn.
    [reader] = eventually(lambda: readers)
    reader.join(60)
    assert not reader.is_alive()


@pytest.mark.parametrize("query", ["stars", "stars, range(10000000)"], ids=["short", "long"])
def test_a_refused_relation_leaves_its_connection_free(sky, name, tmp_path, query):
    ds.write_dataset(STARS, tmp_path, format="parquet")
    connection = duckdb.connect()
    connection.read_parquet(f"{tmp_path}/*").create_view("stars")
    for _ in range(10):
        with pytest.raises(skyweave.InvalidInput) as refusal:
            sky.ingest(name, connection.sql(f"FROM {query}"), ra="misspelt", unit="rad")
        assert connection.sql("SELECT count(*) FROM stars").fetchall() == [(len(STARS),)]
        assert "misspelt" in str(refusal.value)


@pytest.fixture
def hears_ctrl_c():
    """A shell starts its background jobs deaf to Ctrl-C, and Python leaves them so."""
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, before)


@pytest.mark.usefixtures("hears_ctrl_c")
def test_ctrl_c_stops_a_call_and_leaves_the_store_usable(sky, name, send, stall):
    with pytest.raises(KeyboardInterrupt):
        send(stream(lambda: (os.kill(os.getpid(), signal.SIGINT), stall())))
    assert sky.ingest(name, STARS, key="k").rows == len(STARS)


def test_an_interrupt_that_comes_after_the_commit_carries_the_key_that_was_made(
    sky, name, monkeypatch
):
    def interrupted(*_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt) as raised:
        patch.setattr(skyweave.Sky, "_receipt", interrupted)
        sky.ingest(name, STARS)
    assert sky.ingest(name, STARS, key=raised.value.key).rows == sky.search(name).count()


@pytest.mark.usefixtures("hears_ctrl_c")
def test_the_traceback_of_ctrl_c_names_the_key_that_was_made(sky, name, stall):
    with pytest.raises(KeyboardInterrupt) as raised:
        sky.ingest(name, stream(lambda: (os.kill(os.getpid(), signal.SIGINT), stall())))
    assert f"with the key '{raised.value.key}'" in "".join(traceback.format_exception(raised.value))


def test_a_stream_may_itself_use_the_store(sky, name):
    sky.ingest(name, stream(lambda: sky.ingest(f"{name}_inner", STARS)))
    assert rows_of(sky, name) == rows_of(sky, f"{name}_inner") == STARS.sort_by("id")


class Screen:
    """Stands where standard error is, and tells a stream when it has been drawn on."""

    def __init__(self, is_terminal):
        self.isatty = lambda: is_terminal
        self.text, self.has_bar = "", threading.Event()

    def write(self, text):
        self.text += text
        if "rows" in text:
            self.has_bar.set()

    def flush(self):
        pass


@pytest.mark.parametrize(
    ("is_terminal", "progress", "is_drawn"),
    [(True, None, True), (False, True, True), (False, None, False), (True, False, False)],
)
def test_a_slow_call_draws_a_bar_on_a_terminal_or_if_asked(
    sky, name, monkeypatch, is_terminal, progress, is_drawn
):
    screen = Screen(is_terminal)
    monkeypatch.setattr(sys, "stderr", screen)
    sky.ingest(
        name, stream(lambda: screen.has_bar.wait(60 if is_drawn else 1.5)), progress=progress
    )
    assert (f"ingest {name} [" in screen.text) == is_drawn
    assert screen.text.endswith(" \r") == is_drawn
