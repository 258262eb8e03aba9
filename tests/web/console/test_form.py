"""The Match form runs the match that was typed or pasted into it, or says why it runs none."""

import pytest
import requests
from astropy.coordinates import Angle

from skyweave import Cone
from tests.local_cluster import eventually
from tests.web.console.test_matching import assert_shows, downloaded, in_order

MINUS, PRIME, DOUBLE_PRIME, DASH, HARD_SPACE = "\u2212\u2032\u2033\u2013\u00a0"
FORM = {"radius_arcsec": "1", "ra": "10", "dec": "20", "cone_deg": "3"}

READ = [
    ("ra", "17:45:37", "17h45m37s"),
    ("ra", " 17 45 37.2 ", "17h45m37.2s"),
    ("ra", "17h45m37.2s", "17h45m37.2s"),
    ("ra", "17:45.5", "17h45m30s"),
    ("ra", "17.5h", "17.5h"),
    ("ra", "266d24m15s", "266d24m15s"),
    ("ra", "17.5", "17.5deg"),
    ("dec", f"{MINUS}28.9", "-28.9deg"),
    ("dec", f"{DASH}28.9°", "-28.9deg"),
    ("dec", "-00:30:00", "-0.5deg"),
    ("dec", f"{MINUS}28°{HARD_SPACE}56{PRIME} 10{DOUBLE_PRIME}", "-28d56m10s"),
    ("dec", "+28 56 10", "28d56m10s"),
    ("radius_arcsec", "500mas", "0.5arcsec"),
    ("radius_arcsec", "2'", "2arcmin"),
    ("radius_arcsec", "2''", "2arcsec"),
    ("radius_arcsec", f"1E{MINUS}3 Deg", "3.6arcsec"),
    ("cone_deg", "30 arcmin", "0.5deg"),
    ("cone_deg", "0.01rad", "0.01rad"),
]

REFUSED = [
    ("radius_arcsec", "1,5", "comma"),
    ("radius_arcsec", "1 000", "not one angle"),
    ("radius_arcsec", "1.5.2", "not one angle"),
    ("radius_arcsec", "10²", "not one angle"),
    ("radius_arcsec", "0x10", "not one angle"),
    ("radius_arcsec", "5m", "unit “m”"),
    ("radius_arcsec", "2deg", "to 3600"),
    ("radius_arcsec", f"{MINUS}1", "from 0"),
    ("radius_arcsec", "", "needs one"),
    ("ra", "266.4, -28.9", "comma"),
    ("ra", "10 41", "not one angle"),
    ("ra", "266:24:15", "Hours run"),
    ("ra", "17:61:00", "under 60"),
    ("ra", "174537", "to 720"),
    ("ra", "", "needs a centre"),
    ("dec", "28.9S", "south"),
    ("dec", "28°56'10 S", "south"),
    ("dec", "28d56m10S", "south"),
    ("dec", "28°56'10 s", "not one angle"),
    ("dec", "2h", "Only an RA"),
    ("dec", "-91", "from -90"),
    ("cone_deg", "0:30", "not one angle"),
    ("cone_deg", "", "needs a radius"),
]


@pytest.fixture(params=["type", "paste"])
def enter(request, console, anonymous):
    """Puts text into a field of a form that is otherwise sound, and presses Match."""
    console.open(anonymous)
    for name, text in FORM.items():
        console.type(name, text)

    def enter(name, text):
        getattr(console, request.param)(name, text)
        assert console.texts(f"[name={name}]", "value") == [text]
        console.find("#match-run").click()
        console.outcome()
        said = console.text(f"#{name}-problem")
        console.type(name, FORM[name])
        return said

    return enter


def test_an_angle_is_read_as_astropy_reads_it(console, enter):
    for number, (name, text, angle) in enumerate(READ):
        assert not enter(name, text)
        eventually(lambda number=number: len(console.matches_asked()) == number + 1)
        asked = {name: float(console.matches_asked()[-1][name]) for name in FORM}
        expected = {name: float(text) for name, text in FORM.items()}
        expected[name] = Angle(angle).to_value("arcsec" if name == "radius_arcsec" else "deg")
        assert asked == pytest.approx(expected, rel=1e-14), text


def test_other_text_is_refused_beside_its_field_and_runs_nothing(console, enter):
    for name, text, cause in REFUSED:
        assert cause in enter(name, text), text
        assert not console.text("#match-form .problem")
    assert not console.matches_asked()


def test_a_cone_without_a_centre_is_not_the_whole_sky(console, anonymous):
    console.open(anonymous)
    console.start_match("optical", "infrared", cone_deg=2)
    assert "needs a centre" in console.text("#ra-problem") and not console.matches_asked()
    console.find("#match-all-sky").click()
    assert not console.text("#match-form .problem")
    console.start_match("optical", "infrared")
    assert_shows(console, anonymous.sky.match("optical", "infrared", radius=1).to_arrow(), 1)

    question = "left=optical&right=infrared&radius_arcsec=1&find=all&cone_deg=2"
    assert "ra is missing" in requests.get(f"{anonymous.http}/console/pairs?{question}").text


def test_only_the_match_that_the_form_describes_can_be_downloaded(console, anonymous):
    def offers_download():
        is_offered = console.find("#match-download").is_displayed()
        assert console.find("#match-outdated").is_displayed() != is_offered
        return is_offered

    console.open(anonymous)
    cone = {"ra": "3h", "dec": "0", "cone_deg": "1"}
    for edit in [
        lambda: console.type("radius_arcsec", "4"),
        lambda: console.paste("dec", "1,5"),
        lambda: console.choose("[name=find]", "mutual"),
        lambda: console.choose("[name=right]", "named"),
        console.find("#match-all-sky").click,
        console.find("#map-canvas").click,
    ]:
        console.start_match("optical", "infrared", radius_arcsec="500mas", **cone)
        assert f"all pairs within 0.5{DOUBLE_PRIME}, 1° around RA 45°, Dec 0°" in console.outcome()
        assert offers_download()
        edit()
        assert not offers_download()

    console.start_match("optical", "infrared", radius_arcsec="4", **cone)
    pairs = anonymous.sky.match("optical", "infrared", radius=4, region=Cone(45, 0, 1)).to_arrow()
    assert_shows(console, pairs, 4)
    assert in_order(downloaded(console)) == in_order(pairs)


def test_an_edit_during_a_match_withholds_its_download(console, anonymous):
    console.open(anonymous)
    console.hold_requests("console/match")
    console.start_match("optical", "infrared", radius_arcsec=4)
    console.type("radius_arcsec", "2")
    console.release_requests()
    assert f"within 4{DOUBLE_PRIME}" in console.outcome()
    assert not console.find("#match-download").is_displayed()
