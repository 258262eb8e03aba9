"""Another process writes to a served store, the ledger loses a page, and that process ends.

The server has not read the last entry yet, so it cannot mend the ledger, and the store is lost.
"""

import subprocess

import skyweave
from tests.embedded.test_mending import lose_page
from tests.known_issues._scene import fails, play, rows
from tests.local_cluster import BINARY
from tests.web.sites import serve


def stands(store):
    with skyweave.open(store) as sky:
        sky.ingest("stars", rows(10))
    with serve(store) as site:
        with skyweave.open(store) as other:
            other.ingest("stars", rows(11))
            lose_page(store, "log")
        access = "--url", site["url"], "--token", site["token"]
        subprocess.run([BINARY, "health", "--timeout=3", *access])
    return fails("opening it again", lambda: skyweave.open(store).close())


if __name__ == "__main__":
    play(stands)
