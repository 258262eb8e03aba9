"""One machine's disk turns read-only, or its folder goes. Calls should move to other machines."""

import shutil

from tests.known_issues._scene import cluster_with_faulty_disks, disk_fault, fails, play, rows


def stands(folder):
    large = rows(7_000_000, side_deg=8, more_columns=4)
    with cluster_with_faulty_disks(folder, "--nodes=10", "--racks=5", "--gateways=3") as cluster:
        sky = cluster.connect()
        sky.ingest("stars", {name: column[:5_000_000] for name, column in large.items()})
        sky.ingest("few", {name: column[:20_000] for name, column in large.items()})

        def save():
            sky.search("stars").save("copy", timeout=60)
            sky.drop("copy")

        def wide_match():
            sky.match("few", "stars", 60, find="nearest", columns="*").to_arrow(timeout=60)

        def upload():
            sky.match(large, "few", 1, columns="*").to_arrow(timeout=60)

        assert not fails("a save on sound disks", save)
        with disk_fault(cluster, "node-1", "read-only"):
            failed = [fails("a save beside a read-only node", save) for _ in range(4)]
            failed += [fails("a wide match beside it", wide_match) for _ in range(4)]
        # Calls go to the three gateways in turn.
        with disk_fault(cluster, "gateway-0", "read-only"):
            failed += [fails("an upload beside a read-only gateway", upload) for _ in range(3)]
        shutil.rmtree(cluster.processes(name="gateway-0")[0]["dir"])
        failed += [fails("an upload beside a gateway with no folder", upload) for _ in range(3)]
    return any(failed)


if __name__ == "__main__":
    play(stands)
