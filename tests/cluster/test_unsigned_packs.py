"""A pack of release 0.2 that has another's bytes passes its checksums, and is never served."""

import struct
import subprocess

import pytest

import skyweave
from tests.backup import history
from tests.backup.exact_skies import all_sky
from tests.cluster import earlier_cluster
from tests.cluster.test_moving_from_etcd import started, unpacked
from tests.embedded.test_evidence import unpack_stores_of_5aa71dc
from tests.local_cluster import BINARY, eventually
from tests.skies import rows_of

# This is the polynomial of CRC-32, which can be added anywhere without changing that checksum.
UNSEEN_CHANGE = 0x1DB710641


def give_other_values(packs):
    """Makes packs that are sound, and have as many rows in every cell, but are not the same."""
    changed = set()
    for dec in all_sky(1, 3000, first_id=10_000)["dec"].to_pylist()[:20]:
        right = struct.pack("d", dec)
        wrong = (int.from_bytes(right, "little") ^ UNSEEN_CHANGE).to_bytes(8, "little")
        for pack in packs:
            if right in (held := pack.read_bytes()):
                pack.write_bytes(held.replace(right, wrong))
                changed.add(pack)
    assert changed
    return changed


def copy_one_over_the_others(packs):
    donor, *victims = sorted(pack for pack in packs if "-0-22-0-" in pack.name)
    for victim in victims:
        victim.write_bytes(donor.read_bytes())


@pytest.mark.parametrize(
    ("harm", "node"), [(copy_one_over_the_others, 2), *((give_other_values, n) for n in (1, 2))]
)
def test_a_cluster_gives_the_right_rows_and_repairs_the_node(tmp_path, harm, node):
    def is_repaired():
        packs = old.glob("data/*/segments/*.pack")
        return cluster.health()["healthy"] and all("signed" in pack.name for pack in packs)

    with skyweave.open(tmp_path / "new") as sky:
        version = earlier_cluster.live(sky)
        right = history.answers(sky, version)
    with unpacked("5aa71dc", old := tmp_path / "old"):
        harm(list(old.glob(f"data/node-{node}/segments/*.pack")))
        with started(old) as cluster, cluster.connect() as sky:
            assert history.answers(sky, version) == right
            eventually(is_repaired)
            # The harmed node now has the last copy of some segments.
            others = [each for each in cluster.processes(role="node") if each["name"][-1] in "03"]
            cluster.send(others)
            assert history.answers(sky, version) == right


def test_an_embedded_store_sets_such_a_pack_aside_until_the_right_one_is_back(tmp_path):
    unpack_stores_of_5aa71dc(tmp_path)
    store = tmp_path / "store"
    right = {pack: pack.read_bytes() for pack in store.glob("segments/*.pack")}
    changed = give_other_values(right)
    with skyweave.open(store) as sky:
        with pytest.raises(skyweave.Unavailable, match="restore the file"):
            sky.search("optical").to_arrow()
        assert len(sky.search("seen").to_arrow()) == 1000
    assert subprocess.run([BINARY, "health", "--check", "--store", store]).returncode == 1
    aside = {store / "segments" / pack.name for pack in store.glob("segments/unclaimed/*")}
    assert changed <= aside
    # The ledger cannot say which pack of a batch is wrong, so the others may have gone too.
    for pack in aside:
        pack.write_bytes(right[pack])
    with skyweave.open(store) as sky, skyweave.open(tmp_path / "new") as new:
        history.live(new)
        assert rows_of(sky, "optical") == rows_of(new, "optical")
