"""Makes an archive of what a release stores. Run it with that release's Python:

    OLD/bin/python -m tests.upgrade.make_archive tests/upgrade/written-by-COMMIT.tar.xz

The archive has a `store` and a `cluster`. Each has lived through `past.py` and, from release 0.6
on, `changes.py`. It was then killed in the middle of a night, with batches in flight and log
segments that were not flushed. `vault` is a back-up of the store from that night. `told.json` has
the answers and receipts that each had given.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

import skyweave
from tests.backup.late_sender import admin_token
from tests.local_cluster import BINARY, Cluster, eventually
from tests.upgrade import changes, past
from tests.web.sites import serve

BATCHES_BEFORE_THE_BACKUP, BATCHES_AFTER_IT = 20, 40


def back_up(url, secrets, vault):
    """Gives the manifest."""
    line = [BINARY, "backup", vault, "--json", "--url", url, "--token", admin_token(secrets)]
    version = json.loads(subprocess.check_output(line))["version"]
    newest = max(vault.glob(f"version-{version}-*"), key=lambda path: path.stat().st_mtime)
    return json.loads(newest.read_text().splitlines()[1])["contents"]


def live_until_killed(url, secrets, vault, kill):
    operator = past.connect(url, secrets, "operator", "admin")
    vera, ben = (past.connect(url, secrets, user) for user in ("vera", "ben"))
    past.live(operator)
    with tempfile.TemporaryDirectory() as spare:

        def has_key_files():
            catalogs = back_up(url, secrets, Path(spare))["catalogs"]
            return any(catalog["filed"]["files"] for catalog in catalogs)

        eventually(has_key_files, every_seconds=1)
    changed = changes.live(operator, url, secrets, admin_token(secrets))
    version = past.live_on(operator, vera)
    told = {"version": version, "answers": past.answers(operator, vera, ben, version), "night": {}}
    told["changed"], told["changes"] = changed, changes.answers(operator, url, secrets, changed)

    def observe(detector):
        try:
            for visit in count():
                receipt = past.send_detector(operator, visit, detector, timeout=15)
                told["night"][f"{visit}/{detector}"] = past.described(receipt)
        except skyweave.Error:
            return

    with ThreadPoolExecutor(past.DETECTORS) as pool:
        senders = [pool.submit(observe, detector) for detector in range(past.DETECTORS)]
        eventually(lambda: len(told["night"]) >= BATCHES_BEFORE_THE_BACKUP, every_seconds=0.001)
        contents = back_up(url, secrets, vault)
        assert any(of["log"] for catalog in contents["catalogs"] for of in catalog["segments"])
        told["backed up"] = contents["origin"]["version"]
        enough = len(told["night"]) + BATCHES_AFTER_IT
        eventually(lambda: len(told["night"]) >= enough, every_seconds=0.001)
        kill()
        [sender.exception() for sender in senders]
    return told


def main(archive):
    with tempfile.TemporaryDirectory() as name:
        folder, told = Path(name), {}
        skyweave.open(folder / "store").close()
        admin_token(secrets := folder / "secrets")
        with serve(folder / "store", "--secrets", secrets) as server:
            told["store"] = live_until_killed(
                server["url"],
                secrets,
                folder / "vault",
                lambda: os.kill(server["pid"], signal.SIGKILL),
            )
        with Cluster(folder / "cluster", "--nodes=5", "--racks=5", "--gateways=3") as cluster:
            told["cluster"] = live_until_killed(
                cluster.description["url"],
                cluster.folder / "secrets",
                folder / "unused",
                lambda: cluster.send([of for of in cluster.processes() if of["pid"]]),
            )
        (folder / "told.json").write_text(json.dumps(told))
        line = ["tar", "-S", "--owner=0", "--group=0", "--use-compress-program=xz -9"]
        kept = ["store", "vault", "cluster/cluster.json", "cluster/data", "told.json"]
        subprocess.run([*line, "-cf", archive, "-C", folder, *kept], check=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
