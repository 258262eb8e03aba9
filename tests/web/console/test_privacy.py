"""The console shows a private table only to those who may read it now."""

import pytest

from tests.local_cluster import Cluster, eventually
from tests.web.console.browser import Console, chromium
from tests.web.sites import Site

ROW = {"id": [1], "ra": [10.0], "dec": [20.0]}


@pytest.fixture
def private(guarded, name):
    guarded.sky.ingest(f"ada~{name}", ROW)
    yield f"ada~{name}"
    guarded.sky.drop(f"ada~{name}")


@pytest.mark.parametrize(
    "ending",
    ["sessionStorage.setItem('token', 'spoilt')", "document.getElementById('sign-out').click()"],
)
def test_nothing_of_a_user_is_left_for_the_next(console, guarded, private, ending):
    console.open(guarded)
    console.start_match(private, "optical", radius_arcsec=1, ra=10.0123, dec=20, cone_deg=1)
    console.outcome()
    console.run(ending)
    eventually(lambda: console.texts("#sign-in", "hidden") == [False])
    left = console.run("return document.body.innerHTML + JSON.stringify(sessionStorage)")
    assert private not in left
    assert "10.0123" not in left + "".join(console.texts("input", "value"))


def test_going_back_does_not_undo_a_sign_out(guarded, private, tmp_path):
    def shows_the_form():
        return console.texts("#sign-in", "hidden") == [False]

    with chromium() as browser:
        console = Console(browser, tmp_path)
        console.open(guarded)
        eventually(lambda: private in console.texts("[name=left] option"), 60)
        # The same gateway under another name is another site to the browser.
        browser.get(guarded.http.replace("127.0.0.1", "localhost") + "/no-such-page")
        console.open(guarded)
        console.find("#sign-out").click()
        eventually(shows_the_form)
        browser.back()
        browser.back()
        eventually(shows_the_form)
        assert private not in console.run("return document.body.innerHTML")
        assert console.run("return sessionStorage.getItem('token')") is None


@pytest.fixture(params=["kept whole", "loaded again"])
def tab(request, tmp_path):
    """A console in a browser of its own, which does or does not keep the pages of its history."""
    flags = [] if request.param == "kept whole" else ["--disable-features=BackForwardCache"]
    with chromium(*flags) as browser:
        yield Console(browser, tmp_path)


def match_in_secret(console, site, private):
    console.open(site)
    console.start_match(private, "optical", radius_arcsec=1, ra=10.0123, dec=20, cone_deg=1)
    console.outcome()


def sign_out(console):
    eventually(lambda: console.texts("#sign-out", "hidden") == [False])
    console.find("#sign-out").click()
    eventually(lambda: console.texts("#sign-in", "hidden") == [False])


def assert_has_no_trace(console, private):
    eventually(lambda: console.texts("#sign-in", "hidden") == [False])
    left = console.run("return document.body.innerHTML + JSON.stringify(sessionStorage)")
    left += "".join(console.texts("input", "value"))
    assert private not in left and "10.0123" not in left and "sw2." not in left


def test_the_next_user_cannot_go_back_to_a_match(tab, cluster, guarded, private):
    match_in_secret(tab, guarded, private)
    tab.browser.get(f"{guarded.http}/console/icon.svg")
    tab.open(guarded)
    sign_out(tab)
    tab.sign_in(cluster.token("bob"))
    eventually(lambda: tab.text("#totals"))
    tab.browser.back()
    tab.browser.back()
    assert_has_no_trace(tab, private)


@pytest.mark.parametrize("direction", ["back", "forward"])
def test_nor_to_a_sign_in_at_another_address(tab, guarded, private, direction):
    other = Site(guarded.http.replace("127.0.0.1", "localhost"), guarded.token, guarded.sky)
    if direction == "back":
        match_in_secret(tab, guarded, private)
        tab.open(other)
    else:
        tab.visit(other)
        match_in_secret(tab, guarded, private)
        tab.browser.back()
        tab.sign_in(guarded.token)
    sign_out(tab)
    getattr(tab.browser, direction)()
    eventually(lambda: tab.browser.current_url.startswith(guarded.http))
    assert_has_no_trace(tab, private)


def test_nor_open_the_first_address_after_a_sign_out_at_another(tab, guarded, private):
    match_in_secret(tab, guarded, private)
    tab.open(Site(guarded.http.replace("127.0.0.1", "localhost"), guarded.token, guarded.sky))
    sign_out(tab)
    tab.visit(guarded)
    assert_has_no_trace(tab, private)


def test_signing_out_ends_the_sign_ins_of_other_tabs(tab, guarded, private):
    match_in_secret(tab, guarded, private)
    first = tab.browser.current_window_handle
    tab.browser.switch_to.new_window("tab")
    tab.open(guarded)
    sign_out(tab)
    tab.browser.switch_to.window(first)
    assert_has_no_trace(tab, private)


def test_one_can_sign_in_where_reading_is_anonymous(console, tmp_path):
    options = "--gateways=1", "--nodes=1", "--accept-weaker-promise", "--anonymous-read"
    with Cluster(tmp_path / "open", *options) as cluster, cluster.connect() as sky:
        for name in "stars", "ada~finds":
            sky.ingest(name, ROW)
        console.open(Site(cluster.processes(role="gateway")[0]["http"], None, sky))
        console.find("#show-sign-in").click()
        console.sign_in("spoilt")
        eventually(lambda: console.text("#sign-in-problem"))
        console.sign_in(cluster.token("ada"))
        eventually(lambda: "ada~finds" in console.texts("[name=left] option"), 60)
        console.find("#sign-out").click()
        eventually(lambda: console.texts("[name=left] option") == ["stars"])


def test_tonight_follows_what_is_shared(console, cluster, guarded, private):
    console.open(Site(guarded.http, cluster.token("bob"), guarded.sky))
    eventually(lambda: console.texts("#visits-catalog option"))
    guarded.sky.share(private, "bob")
    eventually(lambda: private in console.texts("#visits-catalog option"), 60)
    guarded.sky.unshare(private, "bob")
    eventually(lambda: private not in console.texts("#visits-catalog option"), 60)


def test_a_readers_saved_table_is_offered_to_those_who_may_read_it(console, cluster, guarded, name):
    saved = f"ada~{name}"

    def is_offered():
        return saved in console.texts("[name=left] option")

    with cluster.connect("ada") as ada:
        ada.sql("SELECT id, ra, dec FROM optical ORDER BY id LIMIT 7").save(saved)
        console.open(guarded)
        eventually(is_offered, 60)
        console.start_match(saved, "optical", "nearest", radius_arcsec=1)
        assert console.outcome().startswith("7 pairs")
        console.find("#sign-out").click()
        eventually(lambda: console.texts("#sign-in", "hidden") == [False])
        console.sign_in(cluster.token("bob"))
        eventually(lambda: console.texts("[name=left] option"))
        assert not is_offered()
        ada.share(saved, "bob")
        eventually(is_offered, 60)
        ada.unshare(saved, "bob")
        eventually(lambda: not is_offered(), 60)
        ada.drop(saved)
