"""Bars on a real terminal and in a real kernel. Each call lasts until its bar has been seen."""

import os
import pty
import re
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress

import pytest
from jupyter_client.manager import start_new_kernel

import skyweave
from tests.local_cluster import BINARY
from tests.skies import ENDLESS_SUM, all_sky, knot

PATIENCE_SECONDS = 120

OPENING = """
import threading, time, pyarrow as pa, skyweave
sky = skyweave.open({store!r})
def stalled():
    yield pa.record_batch(dict(id=[1], ra=[2.0], dec=[3.0]))
    threading.Event().wait()
def dawdle(result, rows_left):
    for batch in result.batches():
        rows_left -= len(batch)
        time.sleep(0.5 if rows_left else 600)
schema = pa.schema(dict(id=pa.int64(), ra=pa.float64(), dec=pa.float64()))
"""

# By the label of the bar. None of these ends in any time that a test would wait.
CALLS = {
    "ingest new": "sky.ingest('new', pa.RecordBatchReader.from_batches(schema, stalled()))",
    "knot x knot": "sky.match('knot', 'knot', 10, columns='mag').count()",
    "wide": "dawdle(sky.search('wide'), 200_000)",
    "sql": f"sky.sql({ENDLESS_SUM!r}).to_arrow()",
}


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    folder = tmp_path_factory.mktemp("store")
    with skyweave.open(folder, rows_per_cell=500) as sky:
        sky.ingest("knot", knot())
        sky.ingest("wide", all_sky(1, 200_000))
    return str(folder)


class Terminal:
    """What a program has written to its pseudo-terminal."""

    def __init__(self, process, screen):
        self.process, self._screen, self._bytes = process, screen, b""

    def read(self, until=None):
        """All that was written up to a pattern, or else up to the program's end."""
        # Linux ends a terminal with an error.
        with suppress(OSError):
            while not (until and re.search(until, self._text())):
                if not (more := os.read(self._screen, 1 << 16)):
                    break
                self._bytes += more
        assert until is None or re.search(until, self._text()), self._text()
        return self._text()

    def _text(self):
        return self._bytes.decode(errors="replace")


@contextmanager
def on_terminal(*line):
    screen, device = pty.openpty()
    process = subprocess.Popen(
        line,
        stdout=device,
        stderr=device,
        env={**os.environ, "TERM": "xterm"},
        # A shell's background jobs would inherit that Ctrl-C is ignored.
        preexec_fn=lambda: (
            signal.signal(signal.SIGINT, signal.SIG_DFL),
            signal.alarm(PATIENCE_SECONDS),
        ),
    )
    os.close(device)
    try:
        yield Terminal(process, screen)
    finally:
        process.kill()
        process.wait()
        os.close(screen)


@pytest.mark.parametrize("label", CALLS)
def test_python_draws_a_bar_on_a_terminal_and_wipes_it(store, label):
    script = f"try:\n  {CALLS[label]}\nexcept KeyboardInterrupt: print('stopped')"
    with on_terminal(sys.executable, "-c", OPENING.format(store=store) + script) as terminal:
        terminal.read(until=rf"\r{label} \[[#-]+\] [\d,]+ rows, [1-9]\d* s")
        terminal.process.send_signal(signal.SIGINT)
        *_, last_bar, wiped, _ = re.split(r"\r+", terminal.read(until="stopped").rstrip())
    assert wiped == " " * len(last_bar)


def test_the_command_draws_a_bar_on_a_terminal_and_wipes_it(store, tmp_path):
    line = [BINARY, "sql", ENDLESS_SUM, "--store", store, "-o", tmp_path / "sum.csv"]
    with on_terminal(*line) as terminal:
        terminal.read(until=r"querying.*\d+%")
        terminal.process.send_signal(signal.SIGINT)
        assert "\x1b[2K" in terminal.read().rpartition("querying")[2]


def test_the_command_prints_tables_on_a_terminal(store):
    def printed(text):
        with on_terminal(BINARY, "sql", text, "--store", store) as terminal:
            return re.findall(r"\| (\w+) +\|\r\n", terminal.read())

    numbers = [str(number) for number in range(2000)]
    pages = ["id", *numbers[:1000], "id", *numbers[1000:]]
    assert printed("SELECT id FROM wide WHERE id < 2000 ORDER BY id") == pages
    assert printed("SELECT id FROM wide WHERE id < 0") == ["id"]


@pytest.fixture
def kernel(store):
    manager, client = start_new_kernel(startup_timeout=PATIENCE_SECONDS)
    try:
        client.execute_interactive(OPENING.format(store=store), timeout=PATIENCE_SECONDS)
        yield manager, client
    finally:
        client.stop_channels()
        manager.shutdown_kernel(now=True)


def outputs_of(kernel, code):
    """Runs a cell, and interrupts it once it has drawn something and drawn over it."""
    (manager, client), outputs = kernel, []

    def note(message):
        if message["msg_type"] in ("display_data", "update_display_data", "stream"):
            outputs.append((message["msg_type"], message["content"]))
            if len(outputs) == 2:
                manager.interrupt_kernel()

    client.execute_interactive(code, output_hook=note, timeout=PATIENCE_SECONDS)
    return outputs


@pytest.mark.parametrize("label", CALLS)
def test_a_notebook_gets_one_bar_that_is_updated_and_then_emptied(kernel, label):
    kinds, contents = zip(*outputs_of(kernel, CALLS[label]), strict=True)
    assert kinds[0] == "display_data" and set(kinds[1:]) == {"update_display_data"}
    assert len({content["transient"]["display_id"] for content in contents}) == 1
    bar = rf"{label} <progress.*</progress> [\d,]+ rows, [1-9]\d* s"
    assert re.fullmatch(bar, contents[0]["data"]["text/html"])
    assert not any(contents[-1]["data"].values())


def test_a_notebook_gets_no_bar_if_it_wants_none(kernel):
    assert (
        outputs_of(kernel, f"sky.sql({ENDLESS_SUM!r}, progress=False, timeout=2).to_arrow()") == []
    )
