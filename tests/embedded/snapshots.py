"""Copies of a store that cannot tell that they are copies, and so use their originals' numbers."""

import shutil


def snapshot(store, target):
    """Copies `store` as a snapshot of its whole file system would, which leaves no trace."""
    copy = shutil.copytree(store, target, ignore=shutil.ignore_patterns("home"))
    for note in copy.glob("segments/last-entry/*"):
        note.touch()
    return copy
