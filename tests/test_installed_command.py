"""The command that pip installs is a script, and behaves as the program that `make build` leaves.

The script is made here as pip makes it, so that no wheel need be built.
"""

import os
import re
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.documents.reader import ROOT
from tests.local_cluster import BINARY, Cluster, is_alive
from tests.skies import crowds


@pytest.fixture(scope="module")
def script(tmp_path_factory):
    project = (ROOT / "pyproject.toml").read_text()
    module, function = re.search(r'^skyweave = "(\w+):(\w+)"', project, re.MULTILINE).groups()
    path = tmp_path_factory.mktemp("bin") / "skyweave"
    body = f"import sys\nfrom {module} import {function}\nsys.exit({function}())\n"
    path.write_text(f"#!{sys.executable}\n{body}")
    path.chmod(0o755)
    return path


@pytest.fixture(autouse=True)
def _files(tmp_path, monkeypatch):
    """The pile has five billion pairs, so its match is sure to be still under way."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TMPDIR", str(tmp_path / "scratch"))
    Path("scratch").mkdir()
    Path("pile.csv").write_text("ra,dec\n" + "1,1\n" * 100_000)
    Path("two.csv").write_text("id,ra,dec\n1,1,1\n2,50,50\n")
    Path(os.fsdecode(b"caf\xe9.csv")).write_text("id,ra,dec\n7,1,1\n")


def in_shell(program, line):
    done = subprocess.run(["sh", "-c", line, program], capture_output=True, check=False)
    return done.returncode, done.stdout, re.sub(rb"[\d.]+ ?m?s\b", b"", done.stderr)


@pytest.mark.parametrize(
    ("line", "code"),
    [
        ('"$0" --version', 0),
        ('"$0" match --help', 0),
        ('"$0" no-such-command', 2),
        ('"$0" catalogs --store nowhere', 3),
        ('"$0" match caf*.csv two.csv -r 1', 0),
        ('ulimit -f 2000; exec "$0" match pile.csv pile.csv -r 1 -o pairs.csv 2>/dev/null', 6),
    ],
)
def test_it_prints_and_ends_as_the_program_does(script, line, code):
    outcome = in_shell(script, line)
    assert outcome == in_shell(BINARY, line) and outcome[0] == code


def start_piped_match(script, *before):
    line = [*before, script, "match", "pile.csv", "pile.csv", "-r", "1"]
    process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert process.stdout.readline() and os.listdir("scratch")
    return process


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_it_dies_of_a_signal_and_leaves_nothing(script, number):
    with start_piped_match(script) as process:
        process.send_signal(number)
        assert process.wait() == -number and "Traceback" not in process.stderr.read()
    assert not os.listdir("scratch")


def test_a_closed_pipe_ends_it_quietly(script):
    with start_piped_match(script) as process:
        process.stdout.close()
        assert "rror" not in process.stderr.read() and process.wait() == 0
    assert not os.listdir("scratch")


def test_no_file_takes_the_place_of_a_closed_stream(script):
    with start_piped_match(script, "sh", "-c", 'exec "$@" <&- 2>&-', "sh") as process:
        streams = [os.readlink(f"/proc/{process.pid}/fd/{number}") for number in (0, 2)]
        process.terminate()
    assert streams == [os.devnull] * 2


def test_it_does_not_load_pyarrow(script):
    with start_piped_match(script) as process:
        loaded = Path(f"/proc/{process.pid}/maps").read_text()
        process.terminate()
    assert "_native" in loaded and "pyarrow" not in loaded


def test_it_runs_a_cluster_whose_pids_are_the_real_processes(script, tmp_path):
    relative = os.path.relpath(script)
    with Cluster(tmp_path / "cluster", "--nodes=5", binary=relative) as cluster:
        (node, *_) = cluster.processes(role="node")
        line = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
        assert line[1:3] == [str(script), "node"]
        cluster.send([node])
        host, port = node["address"].split(":")
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((host, int(port)))
        cluster.start([node])
        socket.create_connection((host, int(port))).close()
        with cluster.connect() as sky:
            assert sky.ingest("stars", crowds(1)).rows == sky.search("stars").count() > 0
        processes = cluster.processes()
    assert not any(map(is_alive, processes))


def test_pip_installs_what_the_readme_converts_its_results_to():
    project = (ROOT / "pyproject.toml").read_text()
    required = re.findall(r'"(\w+)', re.search(r"^dependencies = (.*)", project, re.MULTILINE)[1])
    used = re.findall(r"\.to_(pandas|astropy|polars)\(", (ROOT / "README.md").read_text())
    assert used and set(used) <= set(required)
