"""The console as a user has it: a page to read, point at and fill in."""

import json
import os
import shutil

import astropy.units as u
import numpy as np
from selenium.webdriver import ActionChains, Chrome, ChromeOptions, ChromeService, Keys
from selenium.webdriver.support.select import Select

from tests.local_cluster import eventually

FLAGS = """--headless --window-size=1440,1040 --disable-gpu --disable-quic --no-first-run
    --disable-background-networking --disable-component-update --disable-sync --no-proxy-server
    --disable-dev-shm-usage"""


def chromium(*more_flags):
    """With both paths given, Selenium fetches nothing."""
    browser, driver = shutil.which("chromium"), shutil.which("chromedriver")
    assert browser and driver, "install Chromium and its driver, as `make test-tools` does"
    options = ChromeOptions()
    options.binary_location = browser
    for flag in [*FLAGS.split(), *more_flags] + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE", "performance": "ALL"})
    return Chrome(options, ChromeService(driver))


class Console:
    def __init__(self, browser, downloads):
        self.browser, self.downloads = browser, downloads
        behaviour = {"behavior": "allow", "downloadPath": str(downloads)}
        browser.execute_cdp_cmd("Browser.setDownloadBehavior", behaviour)

    def visit(self, site):
        self.site = site
        self.browser.get(site.http)
        self.run("performance.setResourceTimingBufferSize(100_000)")

    def open(self, site):
        self.visit(site)
        if site.token:
            self.sign_in(site.token)
        eventually(lambda: self.text("#totals"))

    def sign_in(self, token):
        eventually(self.find("#token").is_displayed)
        self.find("#token").send_keys(token + "\n")

    def close(self):
        """Checks that no request went elsewhere or named the token, and that no script failed."""
        self.run("sessionStorage.clear()")
        self.browser.get("about:blank")
        logged, complaints = map(self.browser.get_log, ["performance", "browser"])
        events = (json.loads(entry["message"])["message"] for entry in logged)
        sent = (event for event in events if event["method"] == "Network.requestWillBeSent")
        urls = {event["params"]["request"]["url"] for event in sent} - {"data:,", "about:blank"}
        assert f"{self.site.http}/console/overview?" in urls
        for url in urls:
            assert url.removeprefix("blob:").startswith(f"{self.site.http}/") and "sw2." not in url
        faults = [each for each in complaints if each["source"] != "network"]
        assert not faults, faults

    def run(self, script, *arguments):
        return self.browser.execute_script(script, *arguments)

    def find(self, selector):
        return self.browser.find_element("css selector", selector)

    def texts(self, selector, field="textContent"):
        """Read in one step, for the page replaces its elements as it refreshes."""
        script = "return [...document.querySelectorAll(arguments[0])].map(it => it[arguments[1]])"
        return self.run(script, selector, field)

    def text(self, selector):
        return "".join(self.texts(selector))

    def figures(self, selector):
        texts = self.texts(f"{selector} div > *")
        return dict(zip(texts[::2], texts[1::2], strict=True))

    def choose(self, selector, value):
        eventually(lambda: value in self.texts(f"{selector} option", "value"))
        Select(self.find(selector)).select_by_value(value)

    def show_map(self, catalog, how="counted", **switches):
        self.choose("[name=catalog]", catalog)
        eventually(lambda: how in self.text("#map-source"))
        for name, value in switches.items():
            self.find(f"label:has([name={name}][value={value}])").click()

    def places_of(self, positions, frame):
        """How far right of the map's middle each position belongs, and how far down."""
        spherical = (positions.galactic if frame == "galactic" else positions).spherical
        middle = (0 if frame == "galactic" else 180) * u.deg
        east = (spherical.lon - middle).wrap_at(180 * u.deg).deg
        angles = np.linspace(-np.pi / 2, np.pi / 2, 10_000)
        areas = (2 * angles + np.sin(2 * angles)) / np.pi
        angle = np.interp(np.sin(spherical.lat.rad), areas, angles)
        size = self.find("#map-canvas").size
        scale = min(size["width"] / 4, size["height"] / 2) - 2
        return np.rint(-scale * np.array([east / 90 * np.cos(angle), np.sin(angle)])).T.tolist()

    def point_at(self, position, frame="equatorial"):
        place = self.places_of(position, frame)
        pointer = ActionChains(self.browser, duration=0)
        return pointer.move_to_element_with_offset(self.find("#map-canvas"), *place)

    def colours_at(self, positions, frame="equatorial"):
        """The red, green and blue of the map at each position."""
        script = """const canvas = document.getElementById("map-canvas");
            return arguments[0].map(([right, down]) => [...canvas.getContext("2d")
                .getImageData(canvas.width / 2 + right, canvas.height / 2 + down, 1, 1).data])"""
        return np.array(self.run(script, self.places_of(positions, frame)))[:, :3]

    def type(self, name, text):
        self.find(f"[name={name}]").send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, text)

    def paste(self, name, text):
        """Copies `text` to the browser's clipboard, and presses Ctrl-V in the emptied field."""
        script = """document.addEventListener("copy", (event) => {
            event.clipboardData.setData("text/plain", arguments[0]);
            event.preventDefault();
        }, { once: true })"""
        self.run(script, text)
        self.find(f"[name={name}]").send_keys(Keys.CONTROL, "ac", Keys.NULL, Keys.DELETE)
        if text:
            self.find(f"[name={name}]").send_keys(Keys.CONTROL, "v")

    def hold_requests(self, start):
        """The page's requests for addresses with that `start` wait for `release_requests`."""
        script = """const send = fetch, held = new Promise((go) => (window.release = go));
            window.fetch = async (url, options) => {
                if (url.startsWith(arguments[0])) await ((window.isHolding = true), held);
                return send(url, options);
            }"""
        self.run(script, start)

    def release_requests(self):
        self.run("release()")

    def matches_asked(self):
        """The parameters of each match that the page has had an answer to."""
        script = """return performance.getEntriesByType("resource").map(({ name }) => new URL(name))
            .filter(({ pathname }) => pathname === "/console/match")
            .map(({ searchParams }) => Object.fromEntries(searchParams))"""
        return self.run(script)

    def start_match(self, left, right, find="all", **numbers):
        for name, value in {"left": left, "right": right, "find": find}.items():
            self.choose(f"[name={name}]", value)
        for name, number in numbers.items():
            self.type(name, str(number))
        self.find("#match-run").click()

    def outcome(self):
        """What the Match panel says once it is no longer at work."""
        eventually(self.find("#match-run").is_enabled)
        return self.text("#match-outcome")

    def files(self):
        return list(self.downloads.glob("*.csv"))
