"""A place that has the back-up of a store's copy accepts the store's too, if the store has dropped
and expired the only catalog in which they differ."""

import shutil
import subprocess

import skyweave
from tests.backup.commands import CONFLICT, run
from tests.known_issues._scene import play, rows
from tests.local_cluster import BINARY


def stands(folder):
    store, copy, vault = folder / "store", folder / "copy", folder / "vault"
    with skyweave.open(store) as sky:
        sky.ingest("stars", rows(1))
    shutil.copytree(store, copy)
    with skyweave.open(store) as sky, skyweave.open(copy) as copied:
        sky.ingest("night", rows(2))
        sky.expire(sky.drop("night"))
        copied.ingest("night", rows(3))
    run(copy, "backup", vault)
    second = subprocess.run([BINARY, "backup", vault, "--store", store], check=False)
    if second.returncode == CONFLICT:
        return False
    second.check_returncode()
    for name, options in {"newest": [], "earlier": ["--at=2"]}.items():
        run(folder / name, "restore", vault, *options)
        with skyweave.open(folder / name) as sky:
            print(f"the {name} back-up has", {of.name: of.rows for of in sky.catalogs()})
    return True


if __name__ == "__main__":
    play(stands)
