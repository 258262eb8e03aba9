"""A small batch's cancelled matches go on, and hold up the cheap batches of its group, if those
ask for more tables than it does."""

import time

from skyweave import Match
from tests.known_issues._scene import play
from tests.local_cluster import eventually
from tests.sharing.crowd import are_nodes_idle, crowded
from tests.sharing.test_stopping_batches import TABLES, pile

COSTLY = dict(list(TABLES.items())[:50])
CHEAP = {f"c{n}": Match(1 + n / 10, catalog="tiny") for n in range(60)}


def stands(folder):
    with crowded(folder, "--gateways=1") as cluster, cluster.connect() as sky:
        sky.ingest("tiny", pile(1))
        sky.ingest("night", pile(1))
        # After a crowd, the gateway gathers the next batches into one group.
        [sent.result() for sent in [sky.submit("night", pile(1)) for _ in range(40)]]
        sky.submit("night", pile(900), key="costly", match=COSTLY, timeout=18)
        cheap = [
            sky.submit("night", pile(2), key=f"cheap{n}", match=CHEAP, timeout=18) for n in range(3)
        ]
        eventually(lambda: len(sky.queries()) > 1, 10)
        [listed] = eventually(lambda: [of for of in sky.queries() if "costly" in of.question], 2)
        sky.cancel(listed.id)
        time.sleep(8)
        is_idle = are_nodes_idle(cluster)
        print(f"idle: {is_idle}; listed: {[of.question for of in sky.queries()]}")
        return not is_idle and not all(sent.done() for sent in cheap)


if __name__ == "__main__":
    play(stands)
