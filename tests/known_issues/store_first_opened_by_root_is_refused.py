"""A store of commit 5aa71dc is later refused to its owner, if another user was the first to open
it with this build. That user's `segments/last-entry` cannot be brought up to date."""

import ctypes

import skyweave
from tests.embedded.test_wrong_ledger import as_of_an_earlier_build, count, described, fill
from tests.known_issues._scene import fails, play


def stands(folder):
    # Root could write anywhere, so this gives up all its capabilities before any store is opened.
    assert ctypes.CDLL(None).capset((ctypes.c_uint32 * 2)(0x20080522, 0), bytes(24)) == 0
    fill(folder, 1)
    as_of_an_earlier_build(folder)
    count(folder)
    # This is how the folder looks to the store's owner when it is another user's.
    (folder / "segments/last-entry").chmod(0o555)

    def go_on():
        # These fold the ledger twice, as about 8,200 ordinary batches would.
        for number in range(16):
            with skyweave.open(folder) as sky:
                sky.ingest(f"wide{number}", described(300_000))
        count(folder)

    return fails("sixteen more batches", go_on)


if __name__ == "__main__":
    play(stands)
