"""A sender waits out a fault for as long as its timeout allows, whatever it has to ask first."""

from concurrent.futures import ThreadPoolExecutor, wait

from astropy.table import Table

from tests.local_cluster import Cluster

# A query gives up after three seconds.
OUTAGE_SECONDS = 6


def test_a_sender_that_looks_its_catalog_up_outlasts_an_outage(tmp_path):
    visit = Table({"id": [1], "ra": [10.0], "dec": [20.0]}, units={"ra": "deg", "dec": "deg"})
    (padded := tmp_path / "visit.csv").write_text("id,ra,dec,ccd\n2,10.0,20.0,007\n")
    (folder := tmp_path / "folder").mkdir()
    for number in 1, 2:
        (folder / f"{number}.csv").write_text(f"id,ra,dec\n{number},10.0,20.0\n")
    with Cluster(tmp_path / "cluster", "--gateways=1") as cluster, ThreadPoolExecutor() as pool:
        sky, gateways = cluster.connect(), cluster.processes(role="gateway")
        cluster.send(gateways)
        senders = [
            pool.submit(sky.ingest, "units", visit, key="a", timeout=120),
            pool.submit(sky.ingest, "padded", padded, key="b", timeout=120),
            pool.submit(sky.ingest, "folder", folder, timeout=120),
            pool.submit(cluster.operate, "ingest", "command", padded, "--key=c", "--timeout=120"),
        ]
        assert not wait(senders, OUTAGE_SECONDS).done
        cluster.start(gateways)
        for sender in senders:
            sender.result()
        assert [catalog.rows for catalog in sky.catalogs()] == [1, 2, 1, 1]
