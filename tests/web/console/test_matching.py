"""The console's form, against `sky.match`."""

import astropy.units as u
import numpy as np
import pyarrow.csv
import pytest
from astropy.coordinates import SkyCoord

from skyweave import Cone
from tests.local_cluster import eventually
from tests.skies import knot

on_the_cluster = pytest.mark.parametrize("site", ["guarded"], indirect=True)


def assert_shows(console, pairs, radius):
    assert pairs.num_rows > 0 and console.outcome().startswith(f"{pairs.num_rows:,} pairs in")
    bars = [int(title.split()[0].replace(",", "")) for title in console.texts(".bar title")]
    assert bars == list(np.histogram(pairs["sep_arcsec"], bins=50, range=(0, radius))[0])


def downloaded(console):
    console.find("#match-download").click()
    eventually(console.files)
    return pyarrow.csv.read_csv(console.files()[0])


def in_order(pairs):
    return pairs.sort_by([("left_id", "ascending"), ("right_id", "ascending")]).to_pydict()


def test_the_histogram_and_the_file_are_those_of_one_version(console, site, scratch):
    rows = site.sky.search("named").to_arrow()
    site.sky.ingest(scratch, rows)
    console.open(site)
    for find in ["mutual", "nearest", "all"]:
        pairs = site.sky.match(scratch, "infrared", radius=4, find=find, columns=["*"]).to_arrow()
        console.start_match(scratch, "infrared", find, radius_arcsec=4)
        assert_shows(console, pairs, 4)
    site.sky.ingest(scratch, rows)
    console.find("#every-column").click()
    assert in_order(downloaded(console)) == in_order(pairs)


@on_the_cluster
def test_no_script_fails_when_a_lost_token_hides_the_histogram(console, site):
    console.open(site)
    console.start_match("optical", "infrared", radius_arcsec=4)
    assert "pairs in" in console.outcome()
    console.run("sessionStorage.clear()")
    eventually(lambda: console.texts("#sign-in", "hidden") == [False])
    # The charts are drawn again within a frame. Closing the console checks that none complained.
    for _ in range(2):
        console.run("return new Promise(requestAnimationFrame)")


def test_a_cone_is_typed_or_picked_on_the_map(console, anonymous):
    def pairs_in(*cone):
        return anonymous.sky.match("optical", "infrared", radius=5, region=Cone(*cone)).to_arrow()

    console.open(anonymous)
    console.start_match("optical", "infrared", radius_arcsec=5, ra=45, dec=0, cone_deg=0.003)
    assert_shows(console, pairs_in(45, 0, 0.003), 5)
    console.show_map("optical", frame="galactic")
    console.point_at(SkyCoord(123.4 * u.deg, 56.7 * u.deg), "galactic").click().perform()
    console.start_match("optical", "infrared", cone_deg=2)
    assert_shows(console, pairs_in(123.4, 56.7, 2), 5)
    assert in_order(downloaded(console)) == in_order(pairs_in(123.4, 56.7, 2))


@on_the_cluster
def test_a_match_shows_its_progress_until_either_side_cancels_it(console, site, scratch):
    site.sky.ingest(scratch, knot(100_000))
    console.open(site)
    for cancel, outcome in [
        (console.find("#match-cancel").click, "The match was cancelled"),
        (lambda: site.sky.cancel(site.sky.queries()[0].id), "The match failed"),
    ]:
        console.start_match(scratch, scratch, radius_arcsec=10)
        eventually(lambda: console.texts(".bar") and console.texts("progress", "value")[0] > 0)
        eventually(lambda: [query.user for query in site.sky.queries()] == ["ada"])
        cancel()
        assert console.outcome().startswith(outcome)
        assert not console.texts(".bar") and not console.find("#match-download").is_displayed()
        eventually(lambda: not site.sky.queries())


@on_the_cluster
def test_a_download_that_breaks_off_leaves_no_file(console, site, scratch):
    site.sky.ingest(scratch, knot(2000))
    console.open(site)
    console.start_match(scratch, scratch, radius_arcsec=10)
    assert console.outcome().startswith("1,999,000 pairs")
    console.browser.set_network_conditions(latency=0, throughput=100_000)
    try:
        console.find("#match-download").click()
        eventually(lambda: console.texts("progress", "value")[0] > 0)
        (query,) = (query for query in site.sky.queries() if query.question.startswith("match"))
        site.sky.cancel(query.id)
    finally:
        console.browser.delete_network_conditions()
    assert console.outcome().startswith("No file was saved") and not console.files()


def test_a_download_that_ends_well_but_is_short_leaves_no_file(console, anonymous):
    console.open(anonymous)
    pairs = anonymous.sky.match("optical", "infrared", radius=1).count()
    question = {"left": "optical", "right": "infrared", "radius_arcsec": 1, "find": "all"}
    script = """return import("./console/download.js")
        .then(({ download }) => download(...arguments, undefined, () => {})).catch(String)"""
    assert (
        console.run(script, question, pairs + 1) == f"Error: only {pairs} of {pairs + 1} pairs came"
    )
    assert not console.files()
