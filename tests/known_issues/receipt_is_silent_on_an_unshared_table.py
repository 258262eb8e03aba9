"""A sender's receipt neither has nor lists as unread a table that has just been unshared.

A batch that is sent again makes certain what is otherwise a race with its commit.
--control leaves the table shared.
"""

import sys

import skyweave
from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster


def stands(folder):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(folder / "cluster", *options) as cluster:
        url, table = cluster.description["url"], "vera~targets"
        vera = skyweave.connect(url, token=cluster.token("vera", "read,ingest"))
        ada = skyweave.connect(url, token=cluster.token("ada", "read,ingest"))
        vera.ingest(table, rows(3))
        vera.share(table, "ada")
        ada.ingest("ada~night", rows(3), key="visit", match={table: 1})
        if "--control" not in sys.argv:
            vera.unshare(table, "ada")
        receipt = ada.ingest("ada~night", rows(3), key="visit", match={table: 1})
        print(f"matches: {list(receipt.matches)}, unread: {receipt.unread}")
        return table not in receipt.matches and table not in receipt.unread


if __name__ == "__main__":
    play(stands)
