"""A store is opened while its disk is full, and then gets room. Its snapshot of hard links
is refused. This needs root, for it mounts a small disk in a namespace of its own."""

import os
import shutil
import subprocess
import sys
from contextlib import suppress

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(disk):
    store, snapshot, filler = disk / "store", disk / "snapshot", disk / "filler"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "disk", disk], check=True)
    try:
        with skyweave.open(store) as sky:
            sky.ingest("stars", rows(100))
        shutil.copytree(store, snapshot, copy_function=os.link)
        with suppress(OSError):
            filler.write_bytes(bytes(40 << 20))
        with skyweave.open(store) as sky:
            filler.unlink()
            fails("a batch", lambda: sky.ingest("stars", rows(101), timeout=5))
        return fails("the snapshot", lambda: skyweave.open(snapshot).search("stars").to_arrow())
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


if __name__ == "__main__":
    if "--inside" not in sys.argv and os.geteuid() == 0:
        os.execlp("unshare", "unshare", "--mount", sys.executable, "-m", __spec__.name, "--inside")
    play(stands)
