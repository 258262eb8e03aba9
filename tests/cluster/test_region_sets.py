"""On a cluster, each receipt has the regions of its own version, whichever gateway gives it."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import skyweave
from skyweave import Cone, Within
from tests import sky_maps
from tests.local_cluster import Cluster
from tests.skies import all_sky
from tests.sky_maps import assert_levels, bump, in_maps

WANTED = {"watch": Within()}


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("regions") as folder, Cluster(folder, "--nodes=6", "--gateways=2") as up:
        yield up


def settled(call, *arguments, **options):
    while True:
        try:
            return call(*arguments, **options)
        except (skyweave.Unavailable, skyweave.OutcomeUnknown):
            continue


def test_receipts_keep_their_regions_while_those_are_replaced_and_servers_die(cluster, tmp_path):
    maps = [
        sky_maps.multi_order(tmp_path / f"{ra}.fits", partial(bump, ra=ra, dec=0, width_deg=25))
        for ra in range(0, 360, 72)
    ]
    # The large batches go straight to the nodes, and the small ones share groups.
    batches = [all_sky(seed, 50 if seed % 8 else 5000) for seed in range(16 * len(maps))]
    victims = {2: cluster.processes(role="node")[:1], 3: cluster.processes(role="gateway")[:1]}
    with cluster.connect() as sky, ThreadPoolExecutor(8) as pool:

        def send(number):
            receipt = settled(sky.ingest, "alerts", batches[number], key=str(number), match=WANTED)
            return receipt.version, settled(lambda: receipt.matches["watch"])

        versions, sent = [], []
        for turn, each in enumerate(maps):
            versions.append(settled(sky.put_regions, "watch", {"event": each.path}, key=str(turn)))
            wave = [pool.submit(send, 16 * turn + number) for number in range(16)]
            cluster.send(victims.get(turn, []))
            # The rest of the wave races with the next map.
            wave[0].result()
            sent += wave
        sent = [future.result() for future in sent]
        # This gateway has forgotten the set, and must read each old version of it.
        cluster.start(victims[2] + victims[3])
        cluster.send(other := cluster.processes(role="gateway")[1:])
        for number, (version, table) in enumerate(sent):
            current = maps[sum(put < version for put in versions) - 1]
            wanted = in_maps(batches[number], {"event": current})
            assert_levels(table, wanted)
            assert_levels(send(number)[1], wanted)
            again = settled(sky.receipt, "alerts", str(number))
            assert_levels(settled(again.matches.__getitem__, "watch"), wanted)
        cluster.start(other)


def test_a_private_set_is_matched_only_by_those_who_may_read_it(cluster):
    url, rows = cluster.description["url"], all_sky(1, 20)
    vera, ada = (
        skyweave.connect(url, token=cluster.token(user, "read,ingest")) for user in ("vera", "ada")
    )
    vera.put_regions("vera~watch", {"everywhere": Cone(0, 0, 180)})
    wanted = {"vera~watch": Within()}
    assert len(vera.ingest("veras", rows, match=wanted).matches["vera~watch"]) == 20
    for call in (
        lambda: ada.ingest("adas", rows, match=wanted),
        lambda: ada.match(rows, "vera~watch", Within()),
        lambda: ada.put_regions("vera~watch", {"everywhere": Cone(0, 0, 1)}),
    ):
        with pytest.raises((skyweave.NotFound, skyweave.Denied)):
            call()
    assert not ada.receipt("veras", vera.batches("veras")[0].key).matches
    vera.share("vera~watch", "ada")
    assert len(ada.ingest("adas", rows, match=wanted).matches["vera~watch"]) == 20
