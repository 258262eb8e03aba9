"""Positions that are sexagesimal, in parts, or under a survey's own names."""

import numpy as np
import pandas as pd
import pytest
from astropy.coordinates import SkyCoord
from astropy.table import Table

import skyweave
from skyweave import InvalidInput

PLACES = SkyCoord([0.001, 187.70593, 359.99], [-0.5, 12.39112, -89.9], unit="deg")


def count(table, **options):
    return len(skyweave.match(table, PLACES, 0.001, **options))


@pytest.mark.parametrize("style", [{"sep": ":"}, {"sep": " "}, {}])
def test_sexagesimal_text_is_read_from_a_file_and_from_memory(load, tmp_path, style):
    ra, dec = PLACES.ra.to_string("hour", **style), PLACES.dec.to_string(alwayssign=True, **style)
    frame = pd.DataFrame({"id": range(3), "ra": ra, "dec": dec})
    frame.to_csv(tmp_path / "a.csv", index=False)
    for table in (frame, tmp_path / "a.csv"):
        assert count(table) == count(table, unit="hour") == 3
        assert np.allclose(load(table).to_pandas().dec, PLACES.dec.deg, rtol=0, atol=1e-9)


def test_a_sexagesimal_ra_is_in_degrees_only_if_that_is_said():
    table = Table({"ra": PLACES.ra.to_string(sep=":"), "dec": PLACES.dec.to_string(sep=":")})
    with pytest.raises(InvalidInput, match=r"row 1: .*'187:42.* set unit to 'deg'"):
        count(table, skip_invalid=True)
    table["ra"].unit = "deg"
    with pytest.raises(InvalidInput, match="set unit to 'hour' or to 'deg'"):
        count(table)
    assert count(table, unit="deg") == 3
    assert count({"ra": PLACES.ra.to_string(), "dec": PLACES.dec.to_string(format="unicode")}) == 3


@pytest.mark.parametrize("ra", ["12:61:00", "12.5", "-1:00:00", "12.5:30", "1:2:3:4"])
def test_a_text_that_is_not_sexagesimal_among_others_is_refused(ra):
    with pytest.raises(InvalidInput, match=f"row 2: .*'{ra}'"):
        count({"ra": ["1:2:3", "4:5:6", ra], "dec": ["1:2:3"] * 3})


@pytest.mark.filterwarnings("ignore")
def test_the_parts_of_a_printed_catalog_are_added_up_unless_they_are_in_another_frame(tmp_path):
    Table({"n": range(3), "place": PLACES}).write(path := tmp_path / "a.txt", format="ascii.mrt")
    # astropy writes a plus for a declination between -1 and 0.
    path.write_text(path.read_text().replace("+00 30", "-00 30"))
    assert count(path) == 3
    path.write_text(path.read_text().replace("Right Ascension (hour)", "Right Ascension (B1950)"))
    with pytest.raises(InvalidInput, match="1950"):
        count(path)


@pytest.mark.parametrize(
    "names",
    [
        "TARGET_RA,TARGET_DEC",
        "raStack,decStack,raStackErr,decStackErr",
        "ALPHAWIN_J2000,DELTAWIN_J2000",
        "R.A. (J2000),Dec. (J2000)",
        "RA2000,DE2000,pmRA,pmDE",
        "s_ra,s_dec,field_ra,field_dec",
    ],
)
def test_a_tables_only_position_is_found_under_its_own_names(names):
    columns = [PLACES.ra.deg, PLACES.dec.deg, [1.0] * 3, [1.0] * 3]
    assert count(dict(zip(names.split(","), columns, strict=False))) == 3


@pytest.mark.parametrize(
    "names",
    [
        "pmra,pmdec",
        "e_RA,e_DE",
        "dRA,dDec",
        "delta_ra,delta_dec",
        "alpha,delta",
        "a_ra,a_dec,b_ra,b_dec",
        "field_ra,field_dec",
        "RA_PNT,DEC_PNT",
        "brick_ra,brick_dec",
        "raNom,decNom",
        "bcg_ra,bcg_dec",
    ],
)
def test_no_position_is_guessed_where_there_is_a_doubt(names):
    with pytest.raises(InvalidInput, match="set ra to"):
        count({name: [1.0] for name in names.split(",")})


def test_the_centre_of_a_field_is_a_position_only_if_it_is_named():
    centres = Table({"obs_ra": PLACES.ra.deg, "obs_dec": PLACES.dec.deg})
    assert count(centres) == 3
    centres["obs_ra"].description = "RA of the field centre"
    nested = {"host": [{"ra": place.ra.deg, "dec": place.dec.deg} for place in PLACES]}
    for table, prefix in [(centres, "obs_"), (nested, "host.")]:
        with pytest.raises(InvalidInput, match="no column 'ra'"):
            count(table)
        assert count(table, ra=prefix + "ra", dec=prefix + "dec") == 3


def test_a_later_batch_keeps_to_its_catalogs_position(tmp_path):
    rows = Table({"id": [1], "x": [10.0], "y": [20.0], "ra": ["1:2:3"], "dec": ["4:5:6"]})
    rows.write(tmp_path / "a.csv")
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("t", rows, ra="x", dec="y")
        sky.ingest("t", rows)
        sky.ingest("t", tmp_path / "a.csv", key="again")
        assert sky.search("t").to_arrow()["ra"].to_pylist() == ["1:2:3"] * 3


PARTS = "id,RAh,RAm,RAs,DE-,DEd,DEm,DEs"


def test_a_printed_catalog_may_be_sent_again_and_be_added_to(sky, name, tmp_path):
    for number in 1, 2, 1:
        (path := tmp_path / "a.csv").write_text(f"{PARTS}\n{number},12,30,0.0,-,12,30,0\n")
        sky.ingest(name, path, key=f"table{number}")
    assert sky.search(name).to_arrow()["dec"].to_pylist() == [-12.5] * 2
