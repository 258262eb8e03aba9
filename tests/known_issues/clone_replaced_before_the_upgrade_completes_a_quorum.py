"""The disk of a replaced clone completes a quorum in a cold start, if commit 5727d02d labelled it.

The member e is replaced under that commit, and all are upgraded. Then a, b and the new e
acknowledge a batch. All three lose their disks, and the old e comes back. The ledger should wait
for a person, but goes on without the batch.

Set SKYWEAVE_RELEASE to the path of that commit's `skyweave` command.
"""

import os
import shutil

from tests.known_issues._members import NAMES, Site, rows, until
from tests.known_issues._scene import play
from tests.local_cluster import BINARY


def stands(folder):
    with Site(folder) as site:
        old_build = site.members_binary = os.environ["SKYWEAVE_RELEASE"]
        site.up()
        site.kill("e")
        (site.folder / "e").rename(site.folder / "old")
        for build, name in [(old_build, "e"), *((BINARY, name) for name in NAMES)]:
            site.members_binary = build
            site.kill(name)
            site.member(name)
            site.await_votes(NAMES)
        site.kill("c", "d")
        until(
            lambda: site.tries(lambda sky: sky.ingest("stars", rows(3), key="last")), 30, "a batch"
        )
        before = max(site.metrics(name)["entries"] for name in "abe")
        site.kill(*NAMES)
        for name in "abe":
            shutil.rmtree(site.folder / name)
        (site.folder / "old").rename(site.folder / "e")
        for name in NAMES:
            site.member(name)
        if not until(lambda: all(map(site.votes, NAMES)), 15):
            print(site.last_words("c"))
            return False
        site.tries(lambda sky: sky.catalogs(timeout=10))
        print(
            f"it went on with {site.metrics('c')['entries']} of {before} entries: {site.last_error}"
        )
        return True


if __name__ == "__main__":
    play(stands)
