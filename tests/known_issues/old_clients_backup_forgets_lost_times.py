"""A back-up that the command of release 0.6 takes after `upgrade finish` forgets which times a
restore has lost.
"""

import json
import os
import subprocess

import skyweave
from tests.known_issues._processes import ids, old_command, run, star
from tests.known_issues._scene import play
from tests.known_issues._watched import seen
from tests.local_cluster import BINARY


def stands(folder):
    os.chdir(folder)

    def command(build, *words):
        return subprocess.run([build, *words], check=True, capture_output=True, text=True).stdout

    run("sky.ingest('s', star(1))")
    command(BINARY, "backup", "first", "--store", "sky")
    lost = run("sky.ingest('s', star(2)); print(sky.batches('s')[-1].time.isoformat())")
    up = json.loads(command(BINARY, "cluster", "up", "--dir", "c", "--json"))
    access = ["--url", up["url"], "--token", up["token"]]
    try:
        command(BINARY, "restore", "first", *access)
        skyweave.connect(up["url"], token=up["token"]).ingest("s", star(3))
        try:
            command(old_command(), "backup", "second", *access)
        except subprocess.CalledProcessError as error:
            return seen(False, error.stderr)
    finally:
        command(BINARY, "cluster", "down", "--dir", "c")
    command(BINARY, "restore", "second", "--store", "again")
    with skyweave.open("again") as sky:
        try:
            found = ids(sky.search("s", at=lost))
        except skyweave.NotFound as error:
            return seen(False, error)
    return seen(found != [1, 2], f"at={lost} gave [1, 2], and now gives {found}")


if __name__ == "__main__":
    play(stands)
