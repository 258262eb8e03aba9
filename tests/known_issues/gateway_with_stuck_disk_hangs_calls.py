"""One gateway of five has a disk that stands still. Calls should move to the other four."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues._scene import cluster_with_faulty_disks, disk_fault, fails, play, rows


def stands(folder):
    # With so little working memory, the upload has to wait on the gateway's disk.
    with cluster_with_faulty_disks(folder, "--pin", "--working-memory=30") as cluster:
        cluster.connect().ingest("stars", rows(10_000))
        ada, table = cluster.connect("ada"), rows(600_000)

        def upload_fails():
            return fails("an upload", lambda: ada.match(table, "stars", 1, timeout=40).count())

        def statement_fails(_):
            vera = cluster.connect("vera")  # A new connection picks a gateway at random.
            text = "SELECT count(*) FROM stars"
            return fails("another user's statement", lambda: vera.sql(text, timeout=40).to_arrow())

        assert not upload_fails()
        with disk_fault(cluster, "gateway-0", "stuck"), ThreadPoolExecutor(20) as pool:
            uploads = []
            for _ in range(10):
                uploads.append(pool.submit(upload_fails))
                time.sleep(1)
            failed = [upload.result() for upload in uploads]
            failed += pool.map(statement_fails, range(20))
    return any(failed)


if __name__ == "__main__":
    play(stands)
