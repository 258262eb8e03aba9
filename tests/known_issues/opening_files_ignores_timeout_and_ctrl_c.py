"""A timeout or Ctrl-C should stop a call that is still finding a CSV's types, or waiting for S3."""

import gzip
import os
import signal
import socket
import subprocess
import sys
import time

from tests.known_issues._scene import play
from tests.local_cluster import BINARY

PATIENCE_SECONDS = 12
PROGRAM = """
import signal, skyweave
signal.signal(signal.SIGINT, signal.default_int_handler)
sky = skyweave.open("sky")
print("ready", flush=True)
sky.ingest("stars", {path!r}, timeout={timeout})
"""


def write_survey(folder):
    """Files with 1.5 billion rows in all, which take the space of three million."""
    lines = "".join(f"{n},{n % 360}.123456,{n % 80}.654321\n" for n in range(100_000))
    one = folder / "one.gz"
    one.write_bytes(gzip.compress(b"id,ra,dec\n") + gzip.compress(lines.encode(), 1) * 30)
    (folder / "survey").mkdir()
    for number in range(500):
        os.link(one, folder / f"survey/{number}.csv.gz")


def python(path, timeout):
    return [sys.executable, "-c", PROGRAM.format(path=path, timeout=timeout)]


def goes_on(what, command, *, interrupt=False):
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            assert command[0] == BINARY or process.stdout.readline() == b"ready\n"
            if interrupt:
                time.sleep(1)
                process.send_signal(signal.SIGINT)
            print(f"{what}: ended with {process.wait(PATIENCE_SECONDS)}")
            return False
        except subprocess.TimeoutExpired:
            print(f"{what}: still running after {PATIENCE_SECONDS} s")
            return True
        finally:
            process.kill()


def stands(folder):
    os.chdir(folder)
    write_survey(folder)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_SKIP_SIGNATURE="true", AWS_ALLOW_HTTP="true", AWS_REGION="none")
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{silent.getsockname()[1]}"
        os.environ["NO_PROXY"] = os.environ["no_proxy"] = "127.0.0.1"
        command = [BINARY, "ingest", "stars", "./survey", "--store", "sky", "--timeout", "1"]
        went_on = [
            goes_on("CSV, timeout=1", python("./survey", 1)),
            goes_on("CSV, Ctrl-C", python("./survey", None), interrupt=True),
            goes_on("CSV, --timeout 1", command),
            goes_on("a silent S3, timeout=1", python("s3://bucket/a.parquet", 1)),
            goes_on("a silent S3, Ctrl-C", python("s3://bucket/a.parquet", None), interrupt=True),
        ]
    return any(went_on)


if __name__ == "__main__":
    play(stands)
