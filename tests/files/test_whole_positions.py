"""A position in parts is used whole or refused."""

import pandas as pd
import pytest

import skyweave

STAR = {"ra": [187.7], "dec": [-10.51]}


def count(folder, text, **options):
    (path := folder / "a.txt").write_text(text)
    return skyweave.match(path, STAR, 1, **options).count()


@pytest.mark.parametrize(
    "text",
    [
        "name,RA,,,Dec,,,V\na,12,30,48.0,-10,30,36,9.5\n",
        "name,RA,,,Dec,,,V\na,02,03,08.0,05,03,06,9.5\n",
        "name,RA,,,Dec,,,V\na,12.0,30.0,48.0,-10.0,30.0,36.0,9.5\n",
        "name,RA,,Dec,,V\na,12,30.8,-10,30.6,9.5\n",
        "name,RA,Dec,,,V\na,187.7,-10,30,36,9.5\n",
        "name,RA,a,b,Dec,c,d\na,12,30,48.0,-10,30,36\n",
    ],
)
@pytest.mark.parametrize("skip_invalid", [False, True])
def test_a_position_that_is_spread_over_cells_is_refused(tmp_path, text, skip_invalid):
    with pytest.raises(skyweave.InvalidInput, match="only the hours or the degrees"):
        count(tmp_path, text, skip_invalid=skip_invalid)
    with pytest.raises(skyweave.InvalidInput, match="only the hours or the degrees"):
        skyweave.match(pd.read_csv(tmp_path / "a.txt"), STAR, 1).count()


def test_an_empty_column_after_whole_degrees_is_no_part(tmp_path):
    assert count(tmp_path, "ra,dec,\n10,20,\n") == 0


@pytest.mark.parametrize("last", ["S", "", "col8", "Dec3", "SS", "Dsec", "DEs2000", "x"])
def test_a_last_column_that_may_be_seconds_is_not_left_out(tmp_path, last):
    with pytest.raises(skyweave.InvalidInput, match="may hold the seconds"):
        count(tmp_path, f"id,RAh,RAm,RAs,DE-,DEd,DEm,{last},V\n1,12,30,48.0,-,10,30,36,9.5\n")


@pytest.mark.parametrize("units", ["rad,min,s,,deg,arcmin,arcsec", "h,min,s,,deg,arcmin,mas"])
def test_each_part_must_be_in_its_own_unit(tmp_path, units):
    text = "RAh,RAm,RAs,DE-,DEd,DEm,DEs\n{}\n12,30,48.0,-,10,30,36\n"
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'hour'"):
        count(tmp_path, text.format(units))
    assert count(tmp_path, text.format("h,min,s,,deg,arcmin,arcsec")) == 1


@pytest.mark.parametrize(
    "text",
    [
        "# RA and Dec of the targets\n12 30 48.0 -10 30 36\n",
        "# RA Dec J2000 bright calibrator stars\n12 30 48.0 10 30 36\n",
        "# Target list RA Dec J2000 from Ann\nvega 12 30 48.0 +10 30 36\n",
        "# RA Dec J2000 targets\n12 30.8 -10 30.6\n",
    ],
)
def test_a_title_does_not_name_the_parts(tmp_path, text):
    with pytest.raises(skyweave.InvalidInput, match=r"no header|may be a row"):
        count(tmp_path, text)


def test_a_comment_may_name_a_position_twice_or_above_letters(tmp_path):
    text = "# id ra_hms_cont dec_dms_cont ra_deg_cont dec_deg_cont\n"
    text += "1 12:30:48 -10:30:36 187.7 -10.51\n"
    assert count(tmp_path, text, ra="ra_deg_cont", dec="dec_deg_cont") == 1
    assert count(tmp_path, "# name ra dec\nstar 12h30m48s -10d30m36s\n") == 1


def test_a_position_for_another_year_is_no_part_of_this_one():
    star = {"ra": [187.5], "ra1950": [186.9], "mag": [9.5], "dec": [0.5], "dec1950": [0.8]}
    assert skyweave.match(star, {"ra": [187.5], "dec": [0.5]}, 1).count() == 1


@pytest.mark.parametrize(
    "comment", ["RA (deg) Dec (deg)", "Columns: ra dec mag", "RA deg Dec deg", "RA J2000 Dec mag"]
)
def test_a_label_or_a_unit_in_a_comment_is_not_taken_for_a_name(tmp_path, comment):
    with pytest.raises(skyweave.InvalidInput, match="may be a row"):
        count(tmp_path, f"# {comment}\n83.6 22.0 12.5 0.1\n")
