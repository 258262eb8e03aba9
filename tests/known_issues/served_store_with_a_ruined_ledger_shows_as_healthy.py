"""A served store whose ledger is damaged in both of its files fails `health`, but its metrics
and `/healthz` say that it is healthy.
"""

import re
import shutil
import sqlite3
import subprocess

import requests

import skyweave
from tests.known_issues._scene import play, rows
from tests.known_issues._watched import seen
from tests.local_cluster import BINARY
from tests.web.sites import serve


def rot_an_entry(store, scratch):
    shutil.copy(store / "ledger.sqlite", scratch)
    (entry,) = (
        sqlite3.connect(scratch).execute("SELECT entry FROM log ORDER BY position").fetchall()[3]
    )
    for path in store / "ledger.sqlite", store / "ledger.spare":
        place = path.read_bytes().index(entry) + 5
        with open(path, "r+b") as file:
            file.seek(place)
            file.write(bytes(byte ^ 0x55 for byte in entry[5:9]))


def stands(folder):
    with skyweave.open(store := folder / "store") as sky:
        for count in range(1, 9):
            sky.ingest("sources", rows(count))
    with serve(store) as at:
        check = [BINARY, "health", "--check", "--url", at["url"], "--token", at["token"]]
        subprocess.run(check, check=True, capture_output=True)
        rot_an_entry(store, folder / "scratch")
        assert subprocess.run(check, check=False, capture_output=True).returncode
        page = requests.get(f"{at['http']}/metrics", auth=("", at["token"])).text
    return seen("\nskyweave_healthy 1" in page, re.findall("(?m)^skyweave_healthy .", page))


if __name__ == "__main__":
    play(stands)
