"""Harm that is done to one process's folder."""

import itertools
import os
import subprocess
from contextlib import suppress

FLIPS_PER_FILE = 5
# A member of the ledger reads its label first, so a damaged label would hide a damaged log.
_MEMBERS_FILES = itertools.cycle([["*.log"], ["*.log", "label"], ["*.log"], ["label"]])


def files_to_harm(name):
    """The patterns for one process. For members of the ledger, they change at every call."""
    return next(_MEMBERS_FILES) if name.startswith("ledger") else ["*.pack"]


def cut_in_half(path):
    """The zeros that a member's log has yet to be written over do not count."""
    data = path.read_bytes()
    os.truncate(path, len(data.rstrip(b"\0") if path.suffix == ".log" else data) // 2)


def copy(disk, old_disk):
    """Of a frozen process, as a snapshot of its volume would be."""
    # In the clients' process or session, the copying would share their processor time with them,
    # and they would add files faster than it could copy them.
    old_disk.parent.mkdir(exist_ok=True)
    line = ["cp", "-a", disk, old_disk]
    copied = subprocess.run(line, stderr=subprocess.PIPE, text=True, start_new_session=True)
    assert copied.returncode == 0, copied.stderr


def free_zeros(disk):
    for path in disk.glob("*.log"):
        subprocess.run(["fallocate", "--dig-holes", path], check=True)


def roll_back(disk, old_disk):
    """Swaps them, so that the next roll-back is to another age."""
    aside = old_disk.with_name("aside")
    disk.rename(aside)
    old_disk.rename(disk)
    aside.rename(old_disk)


def flip_bytes(disk, patterns, random):
    """Returns how many files were damaged."""
    count = 0
    for path in sorted(path for pattern in patterns for path in disk.rglob(pattern)):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            size = len(file.read().rstrip(b"\0"))
            for offset in random.integers(size, size=FLIPS_PER_FILE) if size else []:
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 0x10]), offset)
            count += size > 0
    return count
