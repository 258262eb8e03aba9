"""An upload of text is read as a file of the same bytes is."""

import pytest

from skyweave import Cone
from tests.files.test_text_lines import COLUMNS, ECSV, vizier


def ask(site, text, what="*"):
    query = {"QUERY": f"SELECT {what} FROM TAP_UPLOAD.t", "LANG": "ADQL", "UPLOAD": "t,param:t"}
    query["RESPONSEFORMAT"] = "json"
    return site.session().post(f"{site.http}/tap/sync", query, files={"t": text})


@pytest.mark.parametrize("mark", "\t;|")
def test_a_table_of_vizier_has_its_rows_and_its_units(anonymous, mark):
    found = ask(anonymous, vizier(mark)).json()
    assert found["data"] == [list(row) for row in zip(*COLUMNS.values(), strict=True)]
    assert found["metadata"][3]["unit"] == "kpc"


@pytest.mark.parametrize(
    "text",
    [
        ECSV + "vega 0.5\n# altair is left out\ndeneb nan\n",
        "# targets\nname,mag\n,mag\nvega,0.5\n# a note\ndeneb,---\n",
        "# targets, bright\nname\tmag\nvega\t0.5\n# altair is left out\ndeneb\tnan\n",
    ],
)
def test_comments_are_not_rows_and_a_missing_number_is_null(anonymous, text):
    assert ask(anonymous, text).json()["data"] == [["vega", 0.5], ["deneb", None]]


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("# star\nvega\nsirius\n", "may be a row"),
        (ECSV + "vega 0.5\n#altair 9\n", "comment"),
        ("name\tmag\nvega\t0.5\n#altair\t9\n", "comment"),
        ("," * 10_000 + "\n", "over 10000 columns"),
        (ECSV.replace("float64", "string, subtype: 'float64[900000]'") + 'a ""\n', "over 1 MiB"),
    ],
    ids=["header", "ecsv", "tsv", "columns", "arrays"],
)
def test_what_is_unclear_or_too_wide_is_refused(anonymous, text, words):
    reply = ask(anonymous, text)
    assert reply.status_code == 400 and words in reply.text


def test_xmatch_takes_a_table_of_vizier(site):
    text = vizier(lines=[["ra", "dec"], ["deg", "deg"], ["---", "---"], ["000.0", "+90.0"]])
    options = {"REQUEST": "xmatch", "cat2": "infrared", "colRA1": "ra", "colDec1": "dec"}
    options |= {"distMaxArcsec": 5, "RESPONSEFORMAT": "json"}
    reply = site.session().post(f"{site.http}/xmatch/api/v1/sync", options, files={"cat1": text})
    wanted = site.sky.search("infrared", region=Cone(0, 90, 5 / 3600)).count()
    assert len(reply.json()["data"]) == wanted > 0


@pytest.mark.parametrize(("ra", "status"), [(150.5, 200), (15.5, 400)])
def test_an_uploads_values_can_rule_out_the_unit_of_a_remark(anonymous, ra, status):
    text = f"# exposures in hours\nra,dec\n10.5,2\n{ra},2\n"
    reply = ask(anonymous, text, "DISTANCE(ra, dec, 10.5, 3)")
    assert reply.status_code == status
    assert "speaks of hours" in reply.text or reply.json()["data"][0] == [pytest.approx(1)]
