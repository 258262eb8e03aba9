"""What an open console shows as its cluster falls apart."""

import numpy as np
import pytest
from astropy.coordinates import SkyCoord
from cdshealpix.nested import healpix_to_lonlat

import skyweave
from tests.local_cluster import Cluster, eventually
from tests.skies import all_sky
from tests.web.sites import Site


def test_a_rack_goes_then_part_of_the_sky_then_the_ledger_and_then_the_gateway(console, tmp_path):
    options = ["--nodes=5", "--rows-per-cell=200", "--repair-after=3600"]
    with Cluster(tmp_path / "cluster", *options) as cluster, cluster.connect() as sky:
        ours, doomed, *others = cluster.processes(role="gateway")
        url, token = f"grpc://{doomed['address']}", cluster.description["token"]
        with skyweave.connect(url, token=token) as through_doomed:
            through_doomed.ingest("stars", all_sky(1, 4000), key="before")
        console.open(Site(ours["http"], cluster.token("ada"), sky))
        eventually(lambda: console.figures("#visits-figures").get("longest", "").endswith("s"))
        wait = console.figures("#visits-figures")["longest"]

        cluster.send(cluster.processes(rack=doomed["rack"]))
        eventually(lambda: console.texts(".rack.down h3") == [doomed["rack"]])
        status = (
            "1 rack down: {rack}. All can be read, but {endangered_segments} of {segments} segments"
            " lack a copy. The ledger lacks 1 member."
        )
        eventually(lambda: console.text("#status") == status.format_map(doomed | cluster.health()))
        assert not console.find("#map-unreachable").is_displayed()
        console.browser.refresh()
        console.show_map("stars")
        eventually(lambda: console.figures("#visits-figures").get("longest") == wait)

        # One node has three fifths of the cells.
        for gateway in others:
            cluster.send(cluster.processes(rack=gateway["rack"], role="node"))
        eventually(lambda: console.figures("#nodes-figures")["up"] == "1 of 5")
        assert_shows_lost(console, sky.search("stars", allow_partial=True).missing)

        for gateway in others:
            cluster.send(cluster.processes(rack=gateway["rack"], role="ledger"))
        eventually(lambda: "The ledger does not answer" in console.text("#status"))
        cluster.send([ours])
        eventually(lambda: "This gateway does not answer" in console.text("#status"))


def test_a_map_that_was_drawn_in_an_outage_is_counted_once_that_is_over(console, tmp_path):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(tmp_path / "cluster", *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", all_sky(1, 400))
        [gateway], nodes = cluster.processes(role="gateway"), cluster.processes(role="node")
        console.open(Site(gateway["http"], cluster.token("ada"), sky))
        cluster.send(nodes)
        eventually(lambda: "cannot be reached" in console.text("#status"), 60)
        console.browser.refresh()
        eventually(lambda: "by cell" in console.text("#map-source"))
        console.start_match("stars", "stars", radius_arcsec=1)
        assert f"do not answer: {nodes[0]['name']}. Try again" in console.outcome()
        with pytest.raises(skyweave.Unavailable, match=f"is unreachable on {nodes[0]['name']}"):
            sky.search("stars", timeout=20).to_arrow()
        cluster.start(nodes)
        eventually(lambda: "400 rows, counted" in console.text("#map-source"), 60)


def test_a_copy_that_is_gone_from_a_node_that_answers_is_not_taken_for_sound(console, tmp_path):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise"
    with Cluster(tmp_path / "cluster", *options) as cluster, cluster.connect() as sky:
        sky.ingest("stars", all_sky(1, 20_000))
        [gateway] = cluster.processes(role="gateway")
        console.open(Site(gateway["http"], cluster.token("ada"), sky))
        assert "cannot be reached" not in console.text("#status")
        packs = list((tmp_path / "cluster").rglob("*.pack"))
        assert packs
        for pack in packs:
            pack.unlink()
        eventually(lambda: "cannot be reached" in console.text("#status"), 180)
        assert console.figures("#nodes-figures")["up"] == "1 of 1"


def assert_shows_lost(console, missing):
    square_degrees = sum(end - start for start, end in missing) / (12 * 4**29) * 129600 / np.pi
    assert f" {float(f'{square_degrees:.3g}'):,.0f} deg²" in console.text("#map-unreachable")
    cells = np.arange(12 * 4**2)
    is_lost = [any(start <= cell * 4**27 < end for start, end in missing) for cell in cells]
    assert any(is_lost) and not all(is_lost)
    # Three places in each cell, for one may be under a label. Its diagonal may be the map's rim.
    offsets = [(0.3, 0.6), (0.7, 0.4), (0.6, 0.3)]
    places = (SkyCoord(*healpix_to_lonlat(cells, 2, dx=dx, dy=dy)) for dx, dy in offsets)
    red, green, _ = np.transpose([console.colours_at(each) for each in places])
    assert list(np.median(red - green, axis=1) > 30) == is_lost
