"""A copy of a store may back up to that store's place, if the store has forgotten the catalog
in which they differ. A restore then gives the store's rows, and not those last backed up."""

import shutil
import subprocess

import skyweave
from tests.known_issues._scene import play, rows
from tests.local_cluster import BINARY


def stands(folder):
    def run(command, store):
        line = [BINARY, command, folder / "vault", "--store", folder / store]
        return subprocess.run(line, check=store != "copy").returncode

    with skyweave.open(folder / "store") as sky:
        sky.ingest("stars", rows(1))
    shutil.copytree(folder / "store", folder / "copy")
    with skyweave.open(folder / "store") as sky, skyweave.open(folder / "copy") as copy:
        sky.ingest("night", rows(2))
        sky.expire(sky.drop("night"))
        copy.ingest("night", rows(3))
    run("backup", "store")
    if run("backup", "copy") != 0:
        return False
    run("restore", "restored")
    with skyweave.open(folder / "restored") as sky:
        names = [catalog.name for catalog in sky.catalogs()]
    print(f"the copy's back-up had 'night' and 'stars', and a restore gave {names}")
    return "night" not in names


if __name__ == "__main__":
    play(stands)
