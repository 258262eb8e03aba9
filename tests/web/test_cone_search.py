"""Simple Cone Search, through pyvo and STILTS."""

import pytest
import pyvo

from skyweave import Cone
from tests.web.clients import pyvo_cone, stilts_cone

CONES = {"pole": (10, 90, 0.004), "seam": (359.999, 0, 0.005), "wide": (200, -30, 40)}


def searched(site, catalog, ra, dec, radius_deg):
    rows = site.sky.search(catalog, region=Cone(ra, dec, radius_deg)).to_arrow().to_pylist()
    assert rows
    return {(str(row["id"]), row["ra"], row["dec"], row["mag"]) for row in rows}


def rows_of(table):
    return list(zip(*[table[name].tolist() for name in ["id", "ra", "dec", "mag"]], strict=True))


@pytest.mark.parametrize(
    ("catalog", "cone"), [("optical", "pole"), ("named", "seam"), ("survey", "wide")]
)
def test_pyvo_gets_the_rows_of_a_search(site, catalog, cone):
    found = rows_of(pyvo_cone(site, catalog, *CONES[cone]).to_table())
    wanted = searched(site, catalog, *CONES[cone])
    assert (set(found), len(found)) == (wanted, len(wanted))


def test_stilts_gets_the_rows_of_a_search(site):
    found = rows_of(stilts_cone(site, "named", *CONES["seam"]))
    assert set(found) == searched(site, "named", *CONES["seam"])


def test_the_least_verbose_answer_has_the_three_columns_that_are_required(site):
    found = pyvo_cone(site, "optical", *CONES["pole"], verbosity=1)
    assert [(field.ucd, field.datatype) for field in found.fielddescs] == [
        ("ID_MAIN", "char"),
        ("POS_EQ_RA_MAIN", "double"),
        ("POS_EQ_DEC_MAIN", "double"),
    ]
    assert found[0].id == found["id"][0] and found[0].pos.dec.deg > 89.99


def test_a_radius_of_zero_gives_the_columns_alone_even_on_top_of_a_row(site):
    _, ra, dec, _ = min(searched(site, "optical", *CONES["seam"]))
    found = pyvo_cone(site, "optical", ra, dec, 0)
    assert (len(found), found.fieldnames) == (0, ("id", "ra", "dec", "mag"))


def test_an_overflow_is_flagged_only_if_rows_were_left_out(site):
    count = len(searched(site, "survey", *CONES["wide"]))
    for most, status in [(0, "OVERFLOW"), (count - 1, "OVERFLOW"), (count, "OK")]:
        found = pyvo_cone(site, "survey", *CONES["wide"], maxrec=most)
        assert (len(found), found.votable.resources[0].infos[-1].value) == (most, status)


@pytest.mark.parametrize(
    ("catalog", "radius_deg", "options", "reason"),
    [
        ("absent", 1, {}, "no catalog 'absent'"),
        ("optical", -1, {}, "radius is -1"),
        ("optical", 1, {"maxrec": "<many>"}, "MAXREC cannot be <many>"),
    ],
)
def test_a_refusal_reaches_pyvo_with_its_reason(site, catalog, radius_deg, options, reason):
    with pytest.raises(pyvo.dal.DALQueryError, match=reason):
        pyvo_cone(site, catalog, 0, 0, radius_deg, **options)
