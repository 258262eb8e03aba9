"""The CDS xMatch protocol, through astroquery and STILTS, and by hand where they cannot reach."""

import csv
import io

import numpy as np
import pytest
from astropy.table import Table, vstack
from astroquery.exceptions import InvalidQueryError

from skyweave import Cone
from tests.skies import crowds
from tests.web.clients import as_astropy, astroquery_match, stilts_match

MINE, YOURS = crowds(5, first_id=20_000), crowds(6, first_id=30_000)
POSITIONS = {"colRA1": "ra", "colDec1": "dec", "colRA2": "ra", "colDec2": "dec"}
STORED = {"REQUEST": "xmatch", "distMaxArcsec": 2, "cat1": "optical", "cat2": "vizier:infrared"}


def matched(site, left, right, radius_arcsec=2, **options):
    pairs = site.sky.match(left, right, radius_arcsec, **options).to_arrow()
    assert len(pairs) > 10
    return pairs_in(*[pairs[name].to_numpy() for name in ["sep_arcsec", "left_id", "right_id"]])


def pairs_in(*columns):
    return sorted(zip(*[column.tolist() for column in columns], strict=True))


def post(site, files=None, **parameters):
    return site.session().post(f"{site.http}/xmatch/api/v1/sync", STORED | parameters, files=files)


@pytest.mark.parametrize(
    ("left", "right"),
    [(MINE, "named"), ("optical", YOURS), ("optical", "infrared"), (MINE, YOURS)],
    ids=["upload-catalog", "catalog-upload", "catalogs", "uploads"],
)
def test_astroquery_gets_the_pairs_of_a_match(site, left, right):
    sides = [side if isinstance(side, str) else as_astropy(side) for side in (left, right)]
    found = astroquery_match(site, *sides, 2, **POSITIONS)
    assert found.colnames[:5] == ["angDist", "id", "ra", "dec", "mag"] and len(found.columns) == 9
    assert found["angDist"].unit == "arcsec"
    assert pairs_in(*[found.columns[place] for place in (0, 1, 5)]) == matched(site, left, right)


def test_the_best_pairs_in_a_cone_come_with_the_columns_that_were_asked_for(site):
    cone = {"area": "cone", "coneRA": 0, "coneDec": 90, "coneRadiusDeg": 0.004}
    reply = post(site, selection="best", distMaxArcsec=30, cols1="mag,id", cols2="id", **cone)
    found = Table.read(io.BytesIO(reply.content), use_names_over_ids=True)
    assert found.colnames == ["angDist", "mag", "id", "id2"]
    wanted = matched(site, "optical", "infrared", 30, find="nearest", region=Cone(0, 90, 0.004))
    assert pairs_in(found["angDist"], found["id"], found["id2"]) == wanted


@pytest.mark.parametrize(("find", "ours"), [("all", "all"), ("best", "nearest")])
def test_stilts_gets_the_pairs_of_a_match_though_a_row_has_no_position(site, find, ours):
    mine = vstack([Table({"id": [0], "ra": [np.nan], "dec": [np.nan]}), as_astropy(MINE)])
    found = stilts_match(site, mine, "named", 2, f"find={find}", "blocksize=300")
    pairs = pairs_in(found["angDist"], found["id_in"], found["id_cds"])
    assert pairs == matched(site, MINE, "named", find=ours)


def test_stilts_gets_the_best_row_of_an_upload_for_each_of_a_catalog(anonymous):
    found = stilts_match(anonymous, as_astropy(MINE), "optical", 2, "find=best-remote")
    pairs = pairs_in(found["angDist"], found["id_cds"], found["id_in"])
    assert pairs == matched(anonymous, "optical", MINE, find="nearest")


def test_a_catalog_is_not_given_another_position(site):
    assert post(site, colRA2="ra", colDec2="DEJ2000").ok
    assert "position that it was stored with" in post(site, colRA2="ra", colDec2="mag").text


def test_an_upload_needs_no_ids_whatever_its_columns_are_called(site):
    text = "name,alpha,delta\n,0,90\nlost,,\n"
    options = {"colRA1": "alpha", "colDec1": "delta", "distMaxArcsec": 5, "RESPONSEFORMAT": "json"}
    rows = post(site, {"cat1": text}, cat1=None, **options).json()["data"]
    assert len(rows) == site.sky.search("infrared", region=Cone(0, 90, 5 / 3600)).count() > 0
    assert all(row[1:4] == [None, 0, 90] for row in rows)


@pytest.mark.parametrize("side", ["cat1", "cat2"])
def test_a_bad_row_is_counted_after_those_that_have_no_position(anonymous, side):
    files = {"cat1": "ra,dec\n1,1\n2,2\n", "cat2": "ra,dec\n1,1\n2,2\n"}
    files[side] = "ra,dec\n,\n1,1\n1,nan\n1,91\n"
    assert f"row 3: column 'dec of {side}'" in post(anonymous, files, **POSITIONS).text


def test_every_format_has_the_same_pairs(site):
    wanted = matched(site, "optical", "infrared")
    table = post(site, RESPONSEFORMAT="json", cols1="id", cols2="id").json()
    assert [column["name"] for column in table["metadata"]] == ["angDist", "id", "id"]
    assert sorted(map(tuple, table["data"])) == wanted and not table["overflow"]
    for name, delimiter in [("csv", ","), ("tsv", "\t")]:
        lines = post(site, RESPONSEFORMAT=name, cols1="id", cols2="id").text.splitlines()
        header, *rows = csv.reader(lines, delimiter=delimiter)
        assert header == ["angDist", "id", "id"]
        assert sorted((float(far), int(left), int(right)) for far, left, right in rows) == wanted


def test_an_overflow_is_flagged_or_else_refused(site):
    table = post(site, RESPONSEFORMAT="json", MAXREC=3).json()
    assert len(table["data"]) == 3 and table["overflow"]
    document = post(site, MAXREC=3).text
    assert document.count("<TR>") == 3 and 'value="OVERFLOW"' in document.split("</TABLE>")[1]
    refusal = post(site, RESPONSEFORMAT="csv", MAXREC=3)
    assert refusal.status_code == 400 and "more rows than MAXREC" in refusal.text


def test_the_columns_of_a_catalog_are_listed(site):
    asked = {"action": "getColList", "tabName": "vizier:named", "RESPONSEFORMAT": "csv"}
    listed = site.session().get(f"{site.http}/xmatch/api/v1/sync/tables", params=asked).text
    columns = [(row["name"], row["datatype"]) for row in csv.DictReader(listed.splitlines())]
    assert columns == [("id", "char"), ("ra", "double"), ("dec", "double"), ("mag", "double")]


@pytest.mark.parametrize(
    ("left", "reason"),
    [
        ("http://127.0.0.1/table.csv", "fetches no address"),
        ("/etc/passwd", "no catalog"),
        (Table({"ra": [1.0], "dec": [91.0]}), "dec of cat1"),
        (Table({"alpha": [1.0], "dec": [1.0]}), "no column 'ra'"),
    ],
)
def test_a_refusal_reaches_astroquery_with_its_reason(site, left, reason):
    with pytest.raises(InvalidQueryError, match=reason):
        astroquery_match(site, left, "optical", 1, **POSITIONS)


@pytest.mark.parametrize(
    ("names", "reason"), [(("GLON", "GLAT"), "galactic"), (("RA_hours", "dec"), "hours")]
)
def test_an_upload_that_is_not_named_as_icrs_degrees_is_refused(site, names, reason):
    left = Table([[1.0], [1.0]], names=names)
    with pytest.raises(InvalidQueryError, match=reason):
        astroquery_match(site, left, "optical", 1, colRA1=names[0], colDec1=names[1])
