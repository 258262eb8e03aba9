"""A new cluster has an old one's secrets, and its empty nodes are at the old nodes' addresses. The
old ledger and gateway still run, and label their disks, which then refuse the new cluster."""

import time
from contextlib import ExitStack, contextmanager

from tests.cluster.test_old_gateway import LEDGER, NODES, PEERS, Site
from tests.known_issues._scene import fails, play


def ledger(site):
    flags = "--found", f"--peer-listen={PEERS}", f"--member=a={LEDGER},{PEERS}"
    return site.running("ledger", "a", LEDGER, *flags)


@contextmanager
def nodes(site):
    with ExitStack() as servers:
        for number, address in enumerate(NODES):
            servers.enter_context(site.running("node", f"n{number}", address, f"--rack=r{number}"))
        yield


def stands(folder):
    old = Site(folder / "old", folder / "secrets", 7021)
    new = Site(folder / "new", folder / "secrets", 7022)
    with ExitStack() as new_servers:
        with ledger(old), old.gateway():
            with nodes(old):
                assert old.store_and_count(10) == 10
            new_servers.enter_context(nodes(new))
            for _ in range(5):
                old.health()
                time.sleep(1)
        print(f"the old cluster labelled {len(list(new.folder.glob('n*/**/cluster-*')))} new disks")
        with ledger(new), new.gateway():
            return fails("the new cluster's first batch", lambda: new.store_and_count(20))


if __name__ == "__main__":
    play(stands)
