"""A restore that fails leaves its small cells behind. If a back-up with a wider margin is then
restored to the same cluster, its copies in margins outnumber its rows many times."""

import time

import skyweave
from tests.backup.commands import INVALID, files_of, refusal, run, start
from tests.known_issues._scene import play, rows
from tests.local_cluster import Cluster


def stands(folder):
    store, vault = folder / "store", folder / "vault"
    with skyweave.open(store, margin=60) as sky:
        sky.ingest("radio", rows(90, side_deg=0.02))
    run(store, "backup", vault)
    with skyweave.open(store, margin=0.5, rows_per_cell=100) as sky:
        sky.expire(sky.drop("radio"))
        sky.ingest("crowd", rows(20_000, side_deg=0.02))
    run(store, "backup", vault)
    files_of(vault)[-1].unlink()

    with Cluster(folder / "cluster", "--gateways=1") as cluster, cluster.connect() as sky:
        refusal(INVALID, cluster, "restore", vault)
        if start(cluster, "restore", vault, "--at=1").wait():
            return False  # To ask for a new cluster would be a fix too.
        deadline = time.monotonic() + 20
        while (copies := sky.catalogs()[0].margin_rows) < 900 and time.monotonic() < deadline:
            time.sleep(0.5)
    print(f"90 rows have {copies} copies in margins")
    return copies >= 900


if __name__ == "__main__":
    play(stands)
