"""A store takes batches into an old copy of `segments` that lies under its mount point.

Renames play the mounts. Once the true disk is back, those batches cannot be read.
"""

import shutil

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    store, segments = folder / "sky", folder / "sky/segments"

    def send(numbers):
        with skyweave.open(store, timeout=20) as sky:
            for n in numbers:
                sky.ingest("night", rows(100 + n), key=f"v{n}")

    send(range(5))
    shutil.copytree(segments, folder / "under")
    send(range(5, 10))
    segments.rename(folder / "disk")
    (folder / "under").rename(segments)
    fails("three batches while it is not mounted", lambda: send(range(10, 13)))
    segments.rename(folder / "under")
    (folder / "disk").rename(segments)
    fails("the same again once it is", lambda: send(range(10, 13)))
    with skyweave.open(store, timeout=20) as sky:
        return fails("a search", lambda: sky.search("night").to_arrow())


if __name__ == "__main__":
    play(stands)
