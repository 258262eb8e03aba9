"""One node of ten cannot sync its disk. A save should go on without it, as a batch does."""

from concurrent.futures import ThreadPoolExecutor

from tests.known_issues._scene import cluster_with_faulty_disks, disk_fault, fails, play, rows


def stands(folder):
    options = "--nodes=10", "--pin", "--rows-per-cell=50000"
    with cluster_with_faulty_disks(folder, *options) as cluster:
        sky = cluster.connect()
        sky.ingest("stars", rows(1_000_000))

        def save_fails(name):
            return fails(f"saving {name}", lambda: sky.search("stars").save(name, timeout=60))

        assert not save_fails("on_sound_disks")
        with disk_fault(cluster, "node-3", "stuck-syncs"), ThreadPoolExecutor() as pool:
            sky.ingest("visits", rows(5000), timeout=60)
            sky.search("stars").count(timeout=60)
            return any(list(pool.map(save_fails, ["beside_a_stuck_disk", "another"])))


if __name__ == "__main__":
    play(stands)
