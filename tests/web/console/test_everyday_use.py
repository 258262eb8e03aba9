"""A console that is left open, reloaded, or looked at on a telephone."""

import pyarrow as pa
from astropy.coordinates import SkyCoord

from tests.local_cluster import eventually
from tests.skies import all_sky


def test_tonight_follows_the_arriving_visits_and_leaves_out_retracted_ones(console, site, scratch):
    def listed():
        return console.texts("#visits-latest tr", "title")

    site.sky.ingest(scratch, all_sky(1, 5), key="first")
    site.sky.ingest(other := f"{scratch}_other", all_sky(2, 5), key="elsewhere")
    try:
        console.open(site)
        eventually(lambda: listed() == ["elsewhere"])
        site.sky.ingest(scratch, all_sky(3, 5), key="second")
        eventually(lambda: listed() == ["second", "first"])
    finally:
        site.sky.drop(other)
    site.sky.retract(scratch, "second")
    eventually(lambda: listed() == ["first"])


def test_a_reload_keeps_the_choices(console, site):
    def chosen():
        fields = "form :is(select, input[type=text], input:checked)"
        return console.texts(f"main {fields}", "value")

    console.open(site)
    for name, value in {"catalog": "infrared", "left": "infrared", "find": "mutual"}.items():
        console.choose(f"[name={name}]", value)
    console.find("label:has([value=galactic])").click()
    console.type("radius_arcsec", "500mas")
    console.point_at(SkyCoord(40, 20, unit="deg"), "galactic").click().perform()
    before = chosen()
    assert all(before) and {"infrared", "galactic", "mutual", "500mas"} <= set(before)
    console.browser.refresh()
    eventually(lambda: chosen() == before)


def test_a_catalog_of_a_few_arcminutes_can_be_seen(console, site, scratch):
    steps = [row / 20_000 for row in range(1000)]
    rows = {"id": range(1000), "ra": [200 + step for step in steps], "dec": [-15.0] * 1000}
    site.sky.ingest(scratch, pa.table(rows))
    console.open(site)
    console.show_map(scratch)
    script = """const canvas = document.getElementById("map-canvas"), [right, down] = arguments[0];
        const { data } = canvas.getContext("2d")
            .getImageData(canvas.width / 2 + right - 7, canvas.height / 2 + down - 7, 14, 14);
        return data.filter((value, at) => at % 4 === 0 && value > 150).length"""
    place = console.places_of(SkyCoord(200, -15, unit="deg"), "equatorial")
    eventually(lambda: console.run(script, place) >= 15)


def test_the_readout_fits_on_a_telephone(console, site):
    screen = {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True}
    console.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    try:
        console.open(site)
        console.show_map("optical")
        box = console.run("return document.getElementById('map-canvas').getBoundingClientRect()")
        middle = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
        for kind, points in [("touchStart", [middle]), ("touchEnd", [])]:
            touch = {"type": kind, "touchPoints": points}
            console.browser.execute_cdp_cmd("Input.dispatchTouchEvent", touch)
        eventually(lambda: "rows per deg²" in console.text("#map-readout"))
        readout, footer = (console.find(part).rect for part in ("#map-readout", "#sky footer"))
        assert readout["height"] <= footer["height"] and readout["x"] + readout["width"] <= 390
    finally:
        console.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_a_gateway_that_falls_silent_or_is_gone_is_told_of_in_plain_words(console, site):
    console.open(site)
    console.hold_requests("console/overview")
    eventually(lambda: "This gateway does not answer" in console.text("#status"))
    console.release_requests()
    eventually(lambda: "This gateway" not in console.text("#status"))
    console.run("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))")
    console.start_match("optical", "infrared")
    assert console.outcome() == "The match failed: This gateway does not answer."


def test_the_chart_of_waits_has_room_on_a_very_narrow_screen(console, guarded):
    screen = {"width": 320, "height": 640, "deviceScaleFactor": 1, "mobile": False}
    console.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    try:
        console.open(guarded)
        eventually(lambda: console.figures("#visits-figures"))
        assert console.texts("#waits", "clientHeight")[0] >= 150
        assert console.texts("#tonight", "scrollHeight") == console.texts(
            "#tonight", "clientHeight"
        )
    finally:
        console.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_a_reload_keeps_the_choice_of_every_column(console, guarded):
    console.open(guarded)
    console.start_match("optical", "infrared", radius_arcsec=1)
    console.outcome()
    console.find("#every-column").click()
    console.browser.refresh()
    eventually(lambda: console.texts("#every-column", "checked") == [True])


def test_a_window_that_just_fits_two_columns_has_room_for_waits_and_for_signs(console, guarded):
    screen = {"width": 1001, "height": 900, "deviceScaleFactor": 1, "mobile": False}
    note_left_edges = """
        const draw = CanvasRenderingContext2D.prototype.fillText;
        window.edges = {};
        CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
            if (this.textAlign === "right") edges[text] = x - this.measureText(text).width;
            draw.call(this, text, x, y);
        };"""
    console.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    try:
        console.open(guarded)
        assert console.texts("#waits", "clientWidth")[0] >= 240
        console.run(note_left_edges)
        console.show_map("optical", frame="galactic")
        eventually(lambda: {"+30°", "\N{MINUS SIGN}30°"} <= set(console.run("return edges")))
        assert min(console.run("return edges").values()) >= 0
    finally:
        console.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
