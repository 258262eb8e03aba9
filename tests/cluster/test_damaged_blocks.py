"""One bad byte in a block changes no answer, and the copy that has it is made again."""

import os
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import Cluster, eventually

ROWS = 100_000


def stars():
    random = np.random.default_rng(1)
    ra, dec = random.uniform(10.3, 10.32, (2, ROWS))
    ids, mag = random.permutation(ROWS) << 20, random.uniform(15, 25, ROWS).round(3)
    return pa.table({"mag": mag, "id": ids, "ra": ra, "dec": dec})


def flip(pack, place):
    """The file keeps its time, as it does when a disk rots, so only a checksum can tell."""
    before = pack.stat()
    with pack.open("r+b") as file:
        byte = os.pread(file.fileno(), 1, place)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), place)
    os.utime(pack, ns=(before.st_atime_ns, before.st_mtime_ns))


def has_bytes(pack, expected):
    with suppress(FileNotFoundError):
        return pack.read_bytes() == expected
    return False


@pytest.mark.parametrize("column", ["mag", "id", "ra"])
def test_a_damaged_block_is_refused_read_elsewhere_and_mended(tmp_path, column):
    table, options = stars(), ["--nodes=5", "--repair-after=600", "--collect-after=6"]
    with Cluster(tmp_path, *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", table)
        eventually(lambda: cluster.status()["healthy"])
        nodes = cluster.processes(role="node")

        def packs():
            return [(node, pack) for node in nodes for pack in Path(node["dir"]).rglob("*.pack")]

        copies = eventually(lambda: len(found := packs()) == 3 and found)
        whole = copies[0][1].read_bytes()
        assert len(whole) < 42 * ROWS
        # The pack begins with a compressed block of magnitudes. Ids and positions are plain.
        star = sky.search("stars").to_arrow().slice(0, 1)
        place = 500 if column == "mag" else whole.index(star[column].to_numpy().tobytes())

        def look_up(**options):
            return sky.search("stars", where=f"id = {star['id'][0]}", **options).to_arrow()

        for _, pack in copies:
            flip(pack, place)
        with pytest.raises(skyweave.Unavailable):
            look_up(timeout=5)

        flip(copies[0][1], place)
        # If the file's time stays, only the next scrub finds it sound, which may take a minute.
        if column != "id":
            os.utime(copies[0][1])
        assert look_up() == star
        eventually(lambda: not any(pack.exists() for _, pack in copies[1:]))
        eventually(lambda: cluster.status()["healthy"])
        # Each of the three nodes has just one copy again, though a stand-in may have one first.
        mended = [(node, True) for node, _ in copies]
        eventually(lambda: [(node, has_bytes(pack, whole)) for node, pack in packs()] == mended)
        cluster.send([copies[0][0]])
        assert look_up() == star
        assert sky.search("stars").to_arrow().sort_by("id") == table.sort_by("id")
