"""Three of the ledger's disks are empty, and one is old. The operator presumes those four lost and
confirms it, as the manual says, but the ledger stays down."""

import re
import shutil
from pathlib import Path

from tests.known_issues._members import NAMES, Site, until
from tests.known_issues._scene import play

ASKED = r"create the file (\S+accept-loss-\w+)"


def stands(folder):
    with Site(folder) as site:
        site.up()
        site.kill("b")
        shutil.copytree(site.folder / "b", site.folder / "old")
        site.member("b")
        site.await_votes(NAMES)
        site.kill(*NAMES)
        for name in "bcde":
            shutil.rmtree(site.folder / name)
        (site.folder / "old").rename(site.folder / "b")
        for name in NAMES:
            site.member(name)
        until(lambda: "a quorum of sound disks" in site.last_words("a"), 30, "the members to wait")
        lost = ",".join(re.findall(r"(\w) is (?:empty|on an old disk)", site.last_words("a")))
        site.kill(*NAMES)
        for name in NAMES:
            site.member(name, "--presume-lost", lost)
        for name in NAMES:
            if found := until(lambda name=name: re.search(ASKED, site.log(name)), 5):
                Path(found[1]).touch()
        has_started = until(lambda: all(map(site.votes, NAMES)), 30)
        print(f"with --presume-lost {lost} confirmed, a says: {site.last_words('a')}")
        return not has_started


if __name__ == "__main__":
    play(stands)
