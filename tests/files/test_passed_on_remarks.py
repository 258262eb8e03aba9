"""A doubt follows a table's rows into its copies, and a mere number casts none."""

import re

import pytest
from astropy.io import fits
from astropy.table import Table

import skyweave

STAR = {"id": [1], "ra": [1.5], "dec": [0.5]}
REMARKS = ["RA in hours", "positions in radians", "Equinox B1950", "galactic coordinates"]


def selected(sky, path):
    return sky.sql("SELECT * FROM t", tables={"t": path})


def remarked(folder, remark, ra=1.5):
    (path := folder / "a.csv").write_text(f"# {remark}\nid,ra,dec\n1,{ra},0.5\n")
    return path


@pytest.mark.parametrize("remark", REMARKS)
def test_a_saved_result_keeps_a_doubt(sky, name, tmp_path, remark):
    selected(sky, remarked(tmp_path, remark)).save(name)
    with pytest.raises(skyweave.InvalidInput, match="speaks of"):
        sky.match(STAR, name, 1).count()


def test_its_values_can_still_rule_that_out(sky, name, tmp_path):
    selected(sky, remarked(tmp_path, "exposures in hours", 150.5)).save(name)
    assert sky.match(STAR | {"ra": [150.5]}, name, 1).count() == 1


@pytest.mark.parametrize("ending", ["parquet", "fits", "ecsv", "vot", "csv", "tsv", "csv.gz"])
@pytest.mark.parametrize("remark", REMARKS)
def test_a_written_file_keeps_a_doubt(sky, tmp_path, remark, ending):
    selected(sky, remarked(tmp_path, remark)).write(copy := tmp_path / f"copy.{ending}")
    with pytest.raises(skyweave.InvalidInput, match=r"set (unit|frame)"):
        skyweave.match(copy, STAR, 1).count()
    assert skyweave.match(copy, STAR, 1, unit="deg", frame="icrs").count() == 1


@pytest.mark.parametrize("ending", ["parquet", "fits", "ecsv", "vot"])
@pytest.mark.parametrize("remark", ["errors in mas", "errors in degrees"])
def test_so_it_does_about_an_error(sky, name, tmp_path, remark, ending):
    (path := tmp_path / "a.csv").write_text(f"# {remark}\nid,ra,dec,err\n1,1.5,0.5,2.5\n")
    selected(sky, path).write(copy := tmp_path / f"copy.{ending}")
    with pytest.raises(skyweave.InvalidInput, match="name it with its unit"):
        sky.ingest(name, copy, error="err")
    assert sky.ingest(name, copy, error="err:mas").rows == 1


@pytest.mark.parametrize("description", ["RA, converted from hours", "was in radians"])
def test_a_catalog_keeps_the_verdict_on_its_description(sky, name, tmp_path, description):
    def described(*ras):
        stars = {"id": range(len(ras)), "ra": ras, "dec": [0.0] * len(ras)}
        return Table(stars, descriptions={"ra": description})

    with pytest.raises(skyweave.InvalidInput, match="speaks of"):
        sky.ingest(name, described(1.0, 2.0))
    sky.ingest(name, described(1.0, 100.0))
    sky.ingest(name, described(200.0))
    with pytest.raises(skyweave.InvalidInput, match="speaks of"):
        sky.ingest(name, described(3.0))
    some = sky.search(name, where="ra < 5")
    some.save(f"{name}_some")
    some.write(copy := tmp_path / "some.fits")
    for side in some, f"{name}_some", copy, sky.sql(f"SELECT * FROM {name} WHERE ra < 5"):
        assert sky.match(side, name, 1).count() == 1


@pytest.mark.parametrize("unit", ["hourangle", "rad"])
def test_a_csv_does_not_pass_a_declared_unit_for_degrees(sky, tmp_path, unit):
    tables = {"t": Table(STAR | {"other": [1.5]}, units={"other": unit})}
    sky.sql("SELECT id, other AS ra, dec FROM t", tables=tables).write(copy := tmp_path / "a.csv")
    with pytest.raises(skyweave.InvalidInput, match="set unit"):
        skyweave.match(copy, STAR, 1).count()
    assert Table.read(copy, comment="#")["ra"] == [1.5]


@pytest.mark.parametrize("frame", ["FK4", "GALACTIC"])
def test_nor_a_declared_frame_for_icrs(sky, tmp_path, frame):
    Table(STAR, meta={"RADESYS": frame}).write(path := tmp_path / "a.fits")
    selected(sky, path).write(copy := tmp_path / "copy.csv")
    with pytest.raises(skyweave.InvalidInput, match="set frame"):
        skyweave.match(copy, STAR, 1).count()


@pytest.mark.parametrize(("remark", "ra"), [("exposures in hours", 150.5), ("errors in mas", 1.5)])
def test_a_csv_whose_position_is_in_no_doubt_has_no_comment(sky, tmp_path, remark, ra):
    selected(sky, remarked(tmp_path, remark, ra)).write(copy := tmp_path / "copy.csv")
    assert copy.read_text() == f"id,ra,dec\n1,{ra},0.5\n"


@pytest.mark.parametrize("ending", ["parquet", "fits", "ecsv", "vot", "csv"])
def test_no_copy_lets_one_files_degrees_clear_anothers_hours(sky, tmp_path, ending):
    (folder := tmp_path / "parts").mkdir()
    remarked(folder, "RA in hours")
    (folder / "b.csv").write_text("id,ra,dec\n2,150.5,0.5\n")

    def match_a_copy():
        selected(sky, folder).write(copy := tmp_path / f"copy.{ending}")
        skyweave.match(copy, STAR, 1).count()

    with pytest.raises(skyweave.InvalidInput, match="speaks of hours"):
        match_a_copy()


def test_a_statement_keeps_a_doubt_about_one_file_of_a_folder(sky, tmp_path):
    remarked(tmp_path, "RA in hours")
    (tmp_path / "b.csv").write_text("id,ra,dec\n2,150.5,0.5\n")
    with pytest.raises(skyweave.InvalidInput, match="speaks of hours"):
        sky.match(selected(sky, tmp_path), STAR, 1).count()


@pytest.mark.parametrize(
    ("key", "value", "is_an_equinox"),
    [
        ("EXPTIME", 1900, False),
        ("CRPIX1", 1950.0, False),
        ("OBJECT", "NGC 1900", False),
        ("COMMENT", "1950 stars", False),
        ("COMMENT", "1950.0", True),
        ("RADECEQ", 1950.0, True),
        ("OBJEPOCH", 1950.0, True),
        ("HISTORY", "precessed to 1950", True),
    ],
)
def test_a_number_that_has_a_name_is_no_equinox(tmp_path, key, value, is_an_equinox):
    table = fits.table_to_hdu(Table(STAR))
    table.header[key] = value
    table.writeto(path := tmp_path / "a.fits")
    for given in path, Table.read(path):
        if is_an_equinox:
            with pytest.raises(skyweave.InvalidInput, match="set frame"):
                skyweave.match(given, STAR, 1).count()
        else:
            assert skyweave.match(given, STAR, 1).count() == 1


def test_nor_is_the_number_of_a_planetary_system_or_an_image():
    for column in {"system": ["TOI-1855"]}, {"system": ["HD 1950"]}, {"frame": ["r_1900.fits"]}:
        assert skyweave.match(STAR | column, STAR, 1).count() == 1
    for frame in "FK4", "B1950", "1950":
        with pytest.raises(skyweave.InvalidInput, match="set frame"):
            skyweave.match(STAR | {"system": [frame]}, STAR, 1).count()


@pytest.mark.parametrize("remark", REMARKS)
def test_an_astropy_table_keeps_a_doubt(sky, tmp_path, remark):
    table = selected(sky, remarked(tmp_path, remark)).to_astropy()
    with pytest.raises(skyweave.InvalidInput, match=r"set (unit|frame)"):
        skyweave.match(table, STAR, 1).count()
    assert skyweave.match(table, STAR, 1, unit="deg", frame="icrs").count() == 1


def matches_of(table, **names):
    """How many stars it has at RA 1.5 or 22.5, or None if it is refused for its unit or frame."""
    stars = {"id": [1, 2], "ra": [1.5, 22.5], "dec": [0.5, 0.5]}
    try:
        found = skyweave.match(table, stars, 1, **names).to_arrow()
    except skyweave.InvalidInput as refusal:
        assert re.search("set (unit|frame)", str(refusal))
        return None
    return found["right_id"].to_pylist()


def marked(folder, kind, ra="ra", dec="dec"):
    """A file with a star at (1.5, 0.5) that is not, or may not be, in ICRS degrees."""
    table = Table({"id": [1], ra: [1.5], dec: [0.5], "w": [2.0]})
    if kind == "FK4":
        table.meta["RADESYS"] = kind
    elif kind in REMARKS:
        table.meta["comments"] = [kind]
    table.write(path := folder / "marked.fits", overwrite=True)
    return path


@pytest.mark.parametrize("ending", ["csv", "fits", "ecsv", "vot"])
@pytest.mark.parametrize("kind", ["FK4", "RA in hours"])
def test_a_copy_keeps_a_doubt_under_any_names(sky, tmp_path, kind, ending):
    for ra, dec in ("TARGET_RA", "TARGET_DEC"), ("raStack", "decStack"), ("X_WORLD", "Y_WORLD"):
        selected(sky, marked(tmp_path, kind, ra, dec)).write(copy := tmp_path / f"copy.{ending}")
        assert matches_of(copy) is None
    selected(sky, marked(tmp_path, kind, "p", "q")).write(copy)
    assert matches_of(copy, ra="p", dec="q") is None


def test_so_it_does_about_a_second_position(sky, tmp_path):
    table = Table(STAR | {"host_ra": [1.5], "host_dec": [0.5]}, units={"host_ra": "hourangle"})
    selected(sky, table).write(copy := tmp_path / "copy.csv")
    assert matches_of(copy, ra="host_ra", dec="host_dec") is None


UNCONVERTED = [
    "SELECT round(ra, 5) AS ra, round(dec, 5) AS dec FROM t",
    "SELECT avg(ra) AS ra, median(dec) AS dec FROM t GROUP BY id ORDER BY min(w)",
    "SELECT sum(w * ra) / sum(w) AS ra, min(dec) + 0 AS dec FROM t",
    "SELECT (ra + ra) / 2 AS ra, -(-dec) AS dec FROM t",
    "SELECT sqrt(ra * ra) AS ra, power(dec, 1) AS dec FROM t",
    "SELECT ra % 360 AS ra, CAST(dec * 2 / 2 AS REAL) AS dec FROM t",
    "SELECT CASE WHEN ra < 0 THEN ra + 24 ELSE ra END AS ra, coalesce(dec, 0) AS dec FROM t",
    "SELECT (SELECT max(ra) FROM t) AS ra, first_value(dec) OVER () AS dec FROM t",
    "SELECT ra, dec FROM t UNION ALL SELECT w * 75 + id, id / 2.0 FROM u",
]


@pytest.mark.parametrize("text", UNCONVERTED)
@pytest.mark.parametrize("kind", ["FK4", "RA in hours", "Equinox B1950", "name"])
def test_a_computed_position_keeps_its_marks(sky, name, tmp_path, kind, text):
    tables = {"t": marked(tmp_path, kind), "u": {"id": [1], "w": [2.0]}}
    if kind == "name":
        tables["named"] = marked(tmp_path, kind, ra="RA_hours")
        text = f'WITH t AS (SELECT id, w, "RA_hours" AS ra, dec FROM named) {text}'
        del tables["t"]
    (answer := sky.sql(f"SELECT 1 AS id, * FROM ({text})", tables=tables)).save(name)
    answer.write(copy := tmp_path / "copy.parquet")
    assert matches_of(answer) is matches_of(copy) is matches_of(answer.to_astropy()) is None
    with pytest.raises(skyweave.InvalidInput, match=r"set (unit|frame)"):
        sky.match(STAR, name, 1).count()
    with pytest.raises(skyweave.InvalidInput, match="in a statement, use"):
        sky.sql(f"SELECT distance(ra + 0, dec + 0, 0, 0) FROM ({text})", tables=tables).count()


@pytest.mark.parametrize(
    ("kind", "ra", "dec", "found"),
    [
        ("RA in hours", "15 * ra", "dec", [2]),
        ("RA in hours", "round(ra * 360 / 24, 5)", "dec", [2]),
        ("RA in hours", "15 * ra + 0.0 * w", "dec", [2]),
        ("RA in hours", "1 * ra", "dec", [1]),
        ("RA in hours", "2 * ra", "dec", None),
        ("FK4", "15 * ra", "dec + 0", None),
        ("FK4", "degrees(atan2(sin(radians(ra)), cos(radians(ra))))", "1 * dec", None),
        ("FK4", "1 * ra", "1 * dec", [1]),
        ("plain", "round(ra, 3) + w - w", "avg(dec) OVER ()", [1]),
    ],
)
def test_only_a_conversion_or_the_authors_word_ends_a_mark(sky, tmp_path, kind, ra, dec, found):
    tables = {"t": marked(tmp_path, kind)}
    assert matches_of(sky.sql(f"SELECT {ra} AS ra, {dec} AS dec FROM t", tables=tables)) == found


@pytest.mark.parametrize("names", [("glon", "glat"), ("ra_b1950", "dec_b1950"), ("ra_rad", "d")])
def test_a_new_name_does_not_hide_what_the_old_one_said(sky, tmp_path, names):
    text = "SELECT {} AS ra, {} AS dec FROM t".format(*names)
    answer = sky.sql(text, tables={"t": marked(tmp_path, "name", *names)})
    answer.write(copy := tmp_path / "copy.csv")
    assert matches_of(answer) is matches_of(copy) is None


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("</VOTABLE>", "</VOTABLE><!-- RA in hours -->"),
        ("<VOTABLE", "<!-- RA in hours --><VOTABLE"),
        ("</TABLE>", '</TABLE><COOSYS ID="c" system="eq_FK4" equinox="B1950"/>'),
        ("</RESOURCE>", '</RESOURCE><COOSYS ID="c" system="ecl_FK5"/>'),
        ("<TABLE", '<COOSYS ID="a" system="ICRS"/><COOSYS ID="b" system="galactic"/><TABLE'),
    ],
)
def test_a_votable_is_heard_from_its_first_byte_to_its_last(tmp_path, old, new):
    Table(STAR).write(path := tmp_path / "a.vot", format="votable")
    assert matches_of(path) == [1]
    path.write_text(path.read_text().replace(old, new))
    assert matches_of(path) is None
    assert matches_of(path, unit="deg", frame="icrs") == [1]
