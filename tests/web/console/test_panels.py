"""Each panel of a console that is only watched, on a cluster and on `skyweave serve`."""

import re
import time

import astropy.units as u
import numpy as np
import pyarrow as pa
import pytest
import requests
from astropy.coordinates import SkyCoord
from cdshealpix.nested import lonlat_to_healpix

import skyweave
from tests.local_cluster import eventually
from tests.skies import all_sky
from tests.web.sites import CATALOGS

MARKUP = '<img src="//example.org/x" onerror="alert(1)">'

# Blots in both polar caps and the belt of HEALPix, clear of the lines and labels of both grids.
BLOTS = SkyCoord([40, 222, 285], [52, -13, -48], unit="deg")
BLOT_ROWS, BLOT_RADIUS_DEG = 6000, 5


def blots():
    random = np.random.default_rng(0)
    centres = BLOTS[np.arange(3 * BLOT_ROWS) % 3]
    turn, area = random.random((2, len(centres)))
    rows = centres.directional_offset_by(turn * 360 * u.deg, area**0.5 * BLOT_RADIUS_DEG * u.deg)
    return pa.table({"id": np.arange(len(rows)), MARKUP: rows.ra.deg, "Dec": rows.dec.deg})


def test_the_page_asks_for_a_token_until_it_gets_one_that_may_read(console, cluster, guarded):
    console.visit(guarded)
    for token, problem in [("sw1.forged", "bad"), (cluster.token("camera", "ingest"), "lacks")]:
        console.sign_in(token)
        eventually(lambda problem=problem: problem in console.text("#sign-in-problem"))
        assert not console.find("main").is_displayed()
    console.sign_in(guarded.token)
    eventually(console.find("main").is_displayed)
    console.find("#sign-out").click()
    eventually(lambda: console.texts("#sign-in", "hidden") == [False])


def test_only_the_pages_own_files_are_open_to_all(guarded):
    assert "default-src 'none'" in requests.get(guarded.http).headers["Content-Security-Policy"]
    for page in ["overview", "visits", "cells", "counts", "match", "pairs"]:
        assert requests.get(f"{guarded.http}/console/{page}?catalog=survey").status_code == 401


def test_the_nodes_are_those_of_the_clusters_health(console, cluster, guarded):
    console.open(guarded)

    def agrees(title, node):
        shown = re.match(rf"{node['name']}, serving\n(.+) stored.*\n{node['rows']:,} rows", title)
        return bool(shown) and u.Quantity(shown[1]).to_value(u.byte) == pytest.approx(
            node["stored_bytes"], rel=0.01
        )

    def count_agreeing():
        return sum(map(agrees, console.texts(".node", "title"), cluster.health()["nodes"]))

    eventually(lambda: count_agreeing() == 5)
    assert console.texts(".rack h3") == [node["rack"] for node in cluster.processes(role="node")]
    eventually(lambda: console.figures("#nodes-figures")["up"] == "5 of 5")
    eventually(lambda: console.texts("#status", "className") == ["good"])
    rows = sum(each.rows for each in guarded.sky.catalogs() if not each.saved)
    eventually(lambda: console.figures("#totals")["rows"] == f"{rows / 1000:.3g}K")


def test_the_map_has_the_rows_where_they_are_in_either_frame(console, site, scratch):
    site.sky.ingest(scratch, blots(), ra=MARKUP, dec="Dec")
    console.open(site)
    beside = BLOTS.directional_offset_by(0 * u.deg, 22 * u.deg)
    for frame in ["equatorial", "galactic"]:
        console.show_map(scratch, frame=frame)
        green = [console.colours_at(places, frame)[:, 1] for places in (BLOTS, beside)]
        assert green[0].min() > 150 and green[1].max() < 100
        for blot in BLOTS:
            console.point_at(blot, frame).perform()
            *angles, density = re.findall(
                r"-?[\d.]+", " ".join(console.texts("#map-readout", "innerText"))
            )
            ra, dec, longitude, latitude = map(float, angles)
            shown = SkyCoord(ra, dec, unit="deg")
            assert shown.separation(blot).deg < 1
            assert (
                shown.separation(SkyCoord(longitude, latitude, unit="deg", frame="galactic")).deg
                < 0.02
            )
            assert float(density) == pytest.approx(BLOT_ROWS / np.pi / BLOT_RADIUS_DEG**2, rel=0.4)
    assert console.text("#map-source").startswith("18,000 rows")


@pytest.mark.parametrize("page", ["cells", "counts"])
def test_the_maps_count_is_that_of_the_version_beside_it(console, site, scratch, page):
    def shown_at_least(version):
        overview = site.session().get(f"{site.http}/console/overview").json()
        return overview["version"] >= version

    site.sky.ingest(scratch, all_sky(1, 100))
    console.open(site)
    console.show_map("survey")
    console.hold_requests(f"console/{page}")
    console.choose("[name=catalog]", scratch)
    eventually(lambda: console.run("return window.isHolding"))
    version = site.sky.ingest(scratch, all_sky(2, 50)).version
    eventually(lambda: shown_at_least(version))
    console.release_requests()
    eventually(lambda: "counted" in console.text("#map-source"))
    assert console.text("#map-source").startswith("150 rows, counted at version")
    cells = site.session().get(f"{site.http}/console/{page}?catalog={scratch}").json()
    assert cells["total_rows"] == 150


def test_the_pages_healpix_is_that_of_cds(console, anonymous):
    console.open(anonymous)
    rows = all_sky(1, 2000)
    positions = SkyCoord(rows["ra"].to_numpy(), rows["dec"].to_numpy(), unit="deg")
    vectors = positions.cartesian.xyz.value.T
    script = """return import("./console/healpix.js").then(({ keyOf, vectorOf }) =>
        arguments[0].map((vector) => [keyOf(...vector), ...vectorOf(keyOf(...vector))]))"""
    found = np.array(console.run(script, vectors.tolist()))
    assert (found[:, 0] == lonlat_to_healpix(positions.ra, positions.dec, 24)).all()
    assert abs(found[:, 1:] - vectors).max() < 1e-7


@pytest.mark.parametrize("page", ["counts", "cells"])
def test_the_maps_cells_cover_the_sky_and_have_the_catalogs_rows(site, page):
    def fetch():
        return site.session().get(f"{site.http}/console/{page}?catalog=survey").json()

    eventually(lambda: "orders" in fetch())
    cells, rows = fetch(), CATALOGS["survey"]
    sizes = 4 ** (29 - np.array(cells["orders"]))
    assert sizes.sum() == 12 * 4**29
    positions = SkyCoord(rows["ra"].to_numpy(), rows["dec"].to_numpy(), unit="deg")
    keys = np.sort(lonlat_to_healpix(positions.ra, positions.dec, 29).astype(np.int64))
    # The ledger is exact only where its cells are no finer than those that the rows were cut by.
    is_exact = (sizes.cumsum() % 4**28 == 0) | (page == "counts")
    true = keys.searchsorted(sizes.cumsum())
    assert np.cumsum(cells["rows"])[is_exact] == pytest.approx(true[is_exact], abs=0.1)


def test_visits_are_shown_with_their_waits_whichever_gateway_took_them(
    console, cluster, site, scratch
):
    urls = [f"grpc://{each['address']}" for each in cluster.processes(role="gateway")]
    sent = {}

    def send(sky, rows=20):
        """Sends one more visit, and says whether it went straight to the nodes."""
        key, began = f"{MARKUP}{len(sent)}", time.monotonic()
        rows = all_sky(len(sent), rows + len(sent))
        timings = sky.ingest(scratch, rows, key=key, match=["optical"], radius=0.1).timings
        sent[key] = (rows.num_rows, sum(timings.values()), time.monotonic() - began)
        return "route" in timings

    send(site.sky)
    send(site.sky)
    if site.token:
        eventually(lambda: send(site.sky, rows=15_000))
        for url in urls:
            with skyweave.connect(url, token=cluster.description["token"]) as sky:
                send(sky)
    console.open(site)
    console.choose("#visits-catalog", scratch)
    eventually(lambda: console.figures("#visits-figures").get("visits") == str(len(sent)))
    eventually(lambda: "untimed" not in console.figures("#visits-figures"))

    listed = np.reshape(console.texts("#visits-latest td"), (-1, 4))
    assert list(listed[::-1, 0]) == list(sent)
    for key, rows, wait, _ in listed:
        true_rows, least_s, most_s = sent[key]
        assert rows == f"{true_rows:,}"
        assert 0.99 * least_s <= u.Quantity(wait).to_value(u.s) <= 1.01 * most_s
    assert console.figures("#visits-figures")["longest"] == max(listed[:, 2], key=u.Quantity)
    dots = console.run("return document.querySelector('#waits .dots').getAttribute('d')")
    assert dots.count("M") == len(sent)
