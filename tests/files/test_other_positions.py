"""Positions that are sexagesimal, in parts, or under a survey's own names."""

import numpy as np
import pandas as pd
import pytest
from astropy.coordinates import SkyCoord
from astropy.io import fits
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


@pytest.mark.parametrize(
    ("sign", "texts"),
    [
        (-1, ["30 15 10 S", "30:15:10S", "30°15'10\"S", "30d15m10sS", "-30D15M10S", "-30d15m10S"]),
        (1, ["30 15 10 N", "30°15'10\"N", "30D15M10S", "30d15m10s", "30d 15m 10 s", "+30 15 10s"]),
    ],
)
def test_a_declination_may_end_in_its_hemisphere(load, sign, texts):
    table = {"id": list(range(len(texts))), "ra": ["1:2:3"] * len(texts), "dec": texts}
    assert np.allclose(load(table).to_pandas().dec, sign * (30 + 15 / 60 + 10 / 3600), rtol=1e-12)


@pytest.mark.parametrize(
    "dec", ["30d15m10S", "30D15M10N", "30 15 10 s", "+30 15 10 S", "-30 15 10 N"]
)
def test_a_declination_whose_last_letter_has_two_meanings_is_refused(dec):
    with pytest.raises(InvalidInput, match="row 1: "):
        count({"ra": ["1:2:3"] * 2, "dec": ["1:2:3", dec]})


def test_a_dash_that_stands_for_missing_values_is_still_a_sign(sky, name, tmp_path):
    path = tmp_path / "a.csv"
    path.write_text("id,RAh,RAm,RAs,DE-,DEd,DEm,DEs,mag\n1,12,30,49.4,-,30,15,0,-\n")
    sky.ingest(name, path, null="-")
    [row] = sky.search(name).to_arrow().to_pylist()
    assert (row["dec"], row["mag"]) == (-30.25, None)


def test_a_sexagesimal_file_after_a_decimal_one_is_not_skipped_as_invalid(tmp_path):
    (tmp_path / "a.csv").write_text("id,ra,dec\n1,10.5,20.5\n2,11.5,21.5\n")
    (tmp_path / "b.csv").write_text("id,ra,dec\n3,12:30:49.4,-00:30:15\n")
    with pytest.raises(InvalidInput, match=r"b\.csv.*'12:30:49.4'"):
        count(tmp_path, skip_invalid=True)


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


def position_in(path, text, **options):
    path.write_text(text)
    with skyweave.open(path.with_name(f"store{len(list(path.parent.iterdir()))}")) as store:
        store.ingest("stars", path, **options)
        found = store.match("stars", {"id": [1], "ra": [187.5], "dec": [-10.5]}, 0.01)
        return found.count()


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("id,ra,dec\n1,12.5,-10:30:00\n", {"unit": "hour"}),
        ("id,ra,dec\n1,12:30:00,-10.5\n", {"unit": "hour"}),
        ("id,ra_hmsdms,dec_hmsdms\n1,12:30:00,-10:30:00\n", {"ra": "ra_hmsdms"}),
        ("id,ra,dec\n1,187.5,\u221210.5\n2,unknown,unknown\n", {"skip_invalid": True}),
        (f"{PARTS}\n1,12,30,00,-,10,30,00\n2,05,01,09,+,05,01,02\n", {}),
        ("id,ra_deg,dec_deg,dec_d,dec_m\n1,187.5,-10.5,-10,30\n", {}),
    ],
)
def test_each_half_of_a_position_is_read_as_it_was_meant(tmp_path, text, options):
    assert position_in(tmp_path / "a.csv", text, **options) == 1


@pytest.mark.parametrize(
    "text",
    [
        "id,ra_h,ra_min,ra_s,dec_d,dec_min,dec_s\n1,12,30,48.0,10,30,36\n",
        "id,RAh,RAm,RAsec,DE-,DEd,DEm,DEsec\n1,12,30,48.0,+,10,30,36\n",
        "id,ra,ra_m,dec,dec_m\n1,12,30,10,30\n",
        "id,ra_deg,ra_min,dec_deg,dec_min\n1,187,30,10,30\n",
    ],
)
def test_no_part_of_a_position_is_left_out_or_taken_for_the_whole(tmp_path, text):
    with pytest.raises(InvalidInput, match=r"sexagesimal|name both"):
        position_in(tmp_path / "a.csv", text)


@pytest.mark.parametrize(
    ("ra", "dec", "unit"),
    [("rad_ra", "rad_dec", "rad"), ("hours_ra", "deg_dec", "hour"), ("radRA", "radDec", "rad")],
)
def test_a_name_may_begin_with_its_unit(ra, dec, unit):
    with pytest.raises(InvalidInput, match=f"set unit to '{unit}'"):
        count({ra: [1.0], dec: [1.0]}, ra=ra, dec=dec)


def test_a_catalog_remembers_that_its_sexagesimal_ras_were_degrees(sky, name):
    sky.ingest(name, {"id": [1], "ra": ["187:30:00"], "dec": ["1:0:0"]}, unit="deg")
    later = {"id": [2], "ra": ["010:30:00"], "dec": ["1:0:0"]}
    with pytest.raises(InvalidInput, match="earlier batch had it in degrees"):
        sky.ingest(name, later)
    sky.ingest(name, later, unit="deg")
    sky.ingest(name, later, unit="hour")
    sky.ingest(name, {"id": [3], "ra": [5.0], "dec": [1.0]})
    assert sorted(sky.search(name).to_arrow()["ra"].to_pylist()) == [5, 10.5, 157.5, 187.5]


@pytest.mark.parametrize(
    "text",
    [
        "id,RA (B50),Dec (B50)\n1,187.5,10.5\n",
        "# 1 ID\n# 2 RA Right ascension (B1950) [deg]\n# 3 DEC\n1 187.5 10.5\n",
        "# 1 ID\n# 2 RA Right Ascension 1950 (degrees)\n# 3 DEC\n1 187.5 10.5\n",
        "# 1 ID\n# 2 RA RA (Equinox=B1950.0) at Epoch=J2000\n# 3 DEC\n1 187.5 10.5\n",
    ],
)
def test_a_position_that_is_described_as_of_1950_is_refused(tmp_path, text):
    with pytest.raises(InvalidInput, match="equinox 1950"):
        position_in(tmp_path / "a.cat", text)


@pytest.mark.parametrize("ending", ["fits", "fits.gz"])
@pytest.mark.parametrize(
    ("card", "frame"), [(("RADESYS", "FK4"), "FK4"), (("CTYPE1", "GLON-CAR"), "GALACTIC")]
)
def test_the_world_coordinates_of_sextractor_are_in_their_images_frame(
    tmp_path, card, frame, ending
):
    cards = np.array([[fits.Card(*card).image, "END".ljust(80)]])
    cards = fits.Column("Field Header Card", "160A", dim="(80,2)", array=cards)
    names = ["X_WORLD", "Y_WORLD", "ALPHA_J2000", "DELTA_J2000"]
    sources = Table([PLACES.ra.deg, PLACES.dec.deg] * 2, names=names)
    image = fits.BinTableHDU.from_columns([cards], name="LDAC_IMHEAD")
    whole = fits.HDUList([fits.PrimaryHDU(), image, fits.BinTableHDU(sources, name="LDAC_OBJECTS")])
    whole.writeto(path := tmp_path / f"a.{ending}")
    assert count(path) == 3
    with pytest.raises(InvalidInput, match=frame):
        count(path, ra="X_WORLD", dec="Y_WORLD")


def test_an_alert_is_at_its_detection_whatever_a_broker_has_added():
    place = {"ra": PLACES.ra.deg[1], "dec": PLACES.dec.deg[1]}
    neighbour = {"gaia_ra": [5.0], "gaia_dec": [5.0]}
    assert count({"candidate": [place]} | neighbour) == 1
    with pytest.raises(InvalidInput, match="set ra to"):
        count({"source": [place]} | neighbour)


@pytest.mark.parametrize(("ra", "dec"), [("lambda", "beta"), ("az", "alt"), ("b50_ra", "b50_dec")])
def test_short_names_of_other_frames_are_refused(ra, dec):
    with pytest.raises(InvalidInput, match="labelled as being in the frame"):
        count({ra: [1.0], dec: [1.0]}, ra=ra, dec=dec)


@pytest.mark.parametrize(
    ("names", "seconds"),
    [("RAh,RAm,x,DE-,DEd,DEm,y", "'x' follows 'RAm'"), ("RAh,RAm,RAs,DE-,DEd,DEm,s2", "'s2'")],
)
def test_seconds_under_an_unknown_name_are_not_left_out(tmp_path, names, seconds):
    with pytest.raises(InvalidInput, match=f"{seconds}.* may hold the seconds"):
        position_in(tmp_path / "a.csv", f"id,{names}\n1,12,30,30,-,10,30,30\n")


@pytest.mark.parametrize("last", ["Vmag", "S1400", "size", "e_DEm"])
def test_a_position_needs_no_seconds(tmp_path, last):
    text = f"id,RAh,RAm,e_RAm,DE-,DEd,DEm,{last}\n1,12,30,2,-,10,30,12\n"
    assert position_in(tmp_path / "a.csv", text) == 1


@pytest.mark.parametrize(("units", "unit"), [("", "deg"), ("", "rad"), (",deg,,,,deg,,\n", None)])
def test_a_unit_that_contradicts_the_parts_is_not_ignored(tmp_path, units, unit):
    text = f"{PARTS}\n{units}1,12,30,0,-,10,30,0\n"
    with pytest.raises(InvalidInput, match=r"'RAh' is named as .* set unit to 'hour'"):
        position_in(tmp_path / "a.csv", text, unit=unit)
    assert position_in(tmp_path / "a.csv", text, unit="hour") == 1


@pytest.mark.parametrize("as_parts", [False, True])
def test_a_catalog_remembers_the_sexagesimal_degrees_of_any_batch(sky, name, as_parts):
    plain = {"id": [0], "ra": [5.0], "dec": [1.0]}
    degrees = {"id": [1], "ra": ["187:30:00"], "dec": ["1:0:0"]}
    hours = {"id": [2], "ra": ["01:00:00"], "dec": ["1:0:0"]}
    first = sky.ingest(name, plain, key="plain")
    in_hours = sky.ingest(name, hours, key="hours")
    if as_parts:
        sky.ingest(name, plain, key="degrees", part=(0, 2))
    sky.ingest(name, degrees, key="degrees", unit="deg", part=(1, 2) if as_parts else None)
    with pytest.raises(InvalidInput, match="earlier batch had it in degrees"):
        sky.ingest(name, {"id": [3], "ra": ["010:30:00"], "dec": ["1:0:0"]})
    assert sky.ingest(name, hours, key="hours").version == in_hours.version
    assert sky.ingest(name, plain, key="plain").version == first.version
    sky.ingest(name, plain, key="more")
    assert set(sky.search(name).to_arrow()["ra"].to_pylist()) == {5, 15, 187.5}
