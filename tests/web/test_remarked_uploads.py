"""The remarks of an upload are judged as those of a file are."""

import pytest

from tests.files.test_remarks import LATE_FORMS, saved_with_late
from tests.web.test_text_uploads import ask

APART = "DISTANCE(ra, dec, 187.5, 0.5) AS apart"


def with_column(form, name, value):
    if form == "csv":
        return f"ra,dec,{name}\n187.5,0.5,{value}\n"
    return (
        '<VOTABLE><RESOURCE><TABLE><FIELD name="ra" datatype="double"/>'
        f'<FIELD name="dec" datatype="double"/><FIELD name="{name}" datatype="char" arraysize="*"/>'
        f"<DATA><TABLEDATA><TR><TD>187.5</TD><TD>0.5</TD><TD>{value}</TD></TR></TABLEDATA></DATA>"
        "</TABLE></RESOURCE></VOTABLE>"
    )


def xmatch(site, text):
    options = {"REQUEST": "xmatch", "cat2": "infrared", "colRA1": "ra", "colDec1": "dec"}
    options |= {"distMaxArcsec": 5, "RESPONSEFORMAT": "json"}
    return site.session().post(f"{site.http}/xmatch/api/v1/sync", options, files={"cat1": text})


def both(site, text):
    return ask(site, text, APART), xmatch(site, text)


@pytest.mark.parametrize("form", ["csv", "vot"])
@pytest.mark.parametrize(
    ("name", "old", "new"),
    [("Equinox", "B1950", "J2000"), ("epoch", "1950", "2016"), ("frame", "fk4", "icrs")],
)
def test_a_column_that_gives_the_frame_is_heard(anonymous, form, name, old, new):
    for reply in both(anonymous, with_column(form, name, old)):
        assert reply.status_code == 400 and "speaks of FK4" in reply.text
    for reply in both(anonymous, with_column(form, name, new)):
        assert reply.status_code == 200, reply.text
    assert ask(anonymous, with_column(form, name, old), "ra").json()["data"] == [[187.5]]


@pytest.mark.parametrize("form", LATE_FORMS)
def test_a_late_remark_is_heard_and_values_may_rule_it_out(anonymous, tmp_path, form):
    for reply in both(anonymous, saved_with_late("RA in hours", form, tmp_path, 12.5).read_bytes()):
        assert reply.status_code == 400 and "speaks of hours" in reply.text
    for reply in both(anonymous, saved_with_late("in hours", form, tmp_path, 187.5).read_bytes()):
        assert reply.status_code == 200, reply.text


@pytest.mark.parametrize(
    ("text", "doubt"),
    [
        ("# RA in hours\nra,dec\n12.5,0.5\n", "hours"),
        ("# in arcsec/yr\nra,dec,pmra,pmdec\n187.5,0.5,1.5,1.5\n", "arcsec/yr"),
    ],
)
def test_an_answer_keeps_a_doubt_or_is_refused_in_a_format_that_cannot(anonymous, text, doubt):
    def download(form):
        options = {"LANG": "ADQL", "QUERY": "SELECT * FROM TAP_UPLOAD.t", "UPLOAD": "t,param:t"}
        options["RESPONSEFORMAT"] = form
        return anonymous.session().post(f"{anonymous.http}/tap/sync", options, files={"t": text})

    assert (reply := download("csv")).status_code == 400 and doubt in reply.text
    for form in "votable", "fits":
        assert (reply := download(form)).status_code == 200 and doubt in reply.text
