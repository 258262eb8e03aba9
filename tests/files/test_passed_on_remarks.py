"""A doubt follows a table's rows into its copies, and a mere number casts none."""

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
