"""Positions that a file declares to be in another frame are not taken for ICRS."""

import astropy.units as u
import pytest
from astropy.coordinates import FK5, SkyCoord
from astropy.io import fits
from astropy.table import Table

import skyweave
from skyweave import InvalidInput
from tests.files.samples import stilts

STAR = {"id": [1], "ra": [10.0], "dec": [30.0]}
REFUSAL = "declared to be in the frame .*SkyCoord"
B1950 = '<COOSYS ID="old" system="eq_FK4" equinox="B1950"/>'


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield sky


def votable(folder, definitions, attributes='ref="old"'):
    """A star at ra and dec, whose FIELDs have these attributes, and at RAJ2000 and DEJ2000."""
    fields = [f'name="{axis}" ID="{axis}" {attributes}' for axis in ("ra", "dec")]
    fields += ['name="RAJ2000"', 'name="DEJ2000"']
    (path := folder / "a.vot").write_text(
        f"<VOTABLE><RESOURCE>{definitions}<TABLE>"
        + "".join(f'<FIELD {field} datatype="double"/>' for field in fields)
        + f"<DATA><TABLEDATA><TR>{'<TD>10</TD><TD>30</TD>' * 2}</TR></TABLEDATA></DATA>"
        + "</TABLE></RESOURCE></VOTABLE>"
    )
    return path


@pytest.mark.parametrize(
    ("definitions", "attributes"),
    [
        (B1950, 'ref="old"'),
        (B1950, ""),
        (f'{B1950}<GROUP ID="group" ref="old"/><COOSYS ID="new" system="ICRS"/>', 'ref="group"'),
        ('<COOSYS ID="old" system="FK4"><FIELDref ref="ra"/></COOSYS><COOSYS ID="new"/>', ""),
        ('<COOSYS ID="old" system="eq_FK5" equinox="J1975"/>', 'ref="old"'),
        ('<COOSYS ID="old" system="ecl_FK5" equinox="J2000"/>', 'ref="old"'),
        ('<COOSYS ID="old" system="galactic"/>', 'ref="old"'),
    ],
)
def test_only_the_positions_in_another_coosys_are_refused(sky, tmp_path, definitions, attributes):
    path = votable(tmp_path, definitions, attributes)
    with pytest.raises(InvalidInput, match=REFUSAL):
        sky.match(path, STAR, 1).count()
    assert sky.match(path, STAR, 1, ra="RAJ2000").count() == 1


@pytest.mark.parametrize(
    "system",
    [
        'system="eq_FK5" equinox="J2000." epoch="1991.25"',
        'system="ICRS" equinox="2016" epoch="J2016.0"',
        'equinox="2000"',
    ],
)
def test_the_usual_coosys_of_the_archives_is_read_as_it_is(sky, tmp_path, system):
    path = votable(tmp_path, f'{B1950}<COOSYS ID="new" {system}/>', 'ref="new"')
    assert sky.match(path, STAR, 1).count() == 1


def test_a_frame_that_is_defined_after_the_rows_is_not_passed_over(sky, tmp_path):
    def with_late(system):
        path = votable(tmp_path, "")
        path.write_text(path.read_text().replace("</TABLE>", f"</TABLE>{system}"))
        return path

    assert sky.match(with_late('<COOSYS ID="old" system="ICRS"/>'), STAR, 1).count() == 1
    with pytest.raises(InvalidInput, match="COOSYS before the TABLE"):
        sky.match(with_late(B1950), STAR, 1).count()


def test_the_fits_that_stilts_makes_of_a_votable_keeps_its_frame(sky, tmp_path):
    path = tmp_path / "a.fits"
    stilts("tcopy", votable(tmp_path, B1950), path, "ofmt=fits-plus")
    with pytest.raises(InvalidInput, match=REFUSAL):
        sky.match(path, STAR, 1).count()
    assert sky.match(path, STAR, 1, ra="RAJ2000").count() == 1
    stilts("tcopy", votable(tmp_path, '<COOSYS ID="old" system="ICRS"/>'), path, "ofmt=fits-plus")
    assert sky.match(path, STAR, 1).count() == 1


def test_each_table_of_such_a_file_has_its_own_frame(sky, tmp_path):
    old = votable(tmp_path, B1950).rename(tmp_path / "old.vot")
    new = votable(tmp_path, '<COOSYS ID="old" system="ICRS"/>')
    stilts("tmulti", f"in={new}", f"in={new}", f"out={tmp_path}/sound.fits", "ofmt=fits-plus")
    assert sky.match(tmp_path / "sound.fits", STAR, 1).count() == 2
    stilts("tmulti", f"in={new}", f"in={old}", f"out={tmp_path}/mixed.fits", "ofmt=fits-plus")
    with pytest.raises(InvalidInput, match="FK4"):
        sky.match(tmp_path / "mixed.fits", STAR, 1).count()


def test_such_a_table_keeps_its_frame_when_an_image_is_put_before_it(sky, tmp_path):
    stilts("tcopy", f"in={votable(tmp_path, B1950)}", f"out={tmp_path}/a.fits", "ofmt=fits-plus")
    with fits.open(tmp_path / "a.fits") as extensions:
        extensions.insert(1, fits.ImageHDU())
        extensions.writeto(tmp_path / "b.fits")
    with pytest.raises(InvalidInput, match="FK4"):
        sky.match(tmp_path / "b.fits", STAR, 1).count()


def test_sql_reads_such_positions_but_does_not_place_them_on_the_sky(sky, tmp_path):
    tables = {"t": votable(tmp_path, B1950)}
    statement = 'SELECT ra FROM t WHERE in_cone("RAJ2000", "DEJ2000", 10, 30, 1)'
    assert sky.sql(statement, tables=tables).to_arrow()["ra"].to_pylist() == [10]
    for call in ("distance(10, 30, ra, dec)", "healpix(5, ra, dec)", "in_box(ra, dec, 0, 1, 0, 1)"):
        with pytest.raises(InvalidInput, match=REFUSAL):
            sky.sql(f"SELECT {call} FROM t", tables=tables).to_arrow()


@pytest.mark.parametrize("name", ["a.fits", "a.ecsv", "a.parquet"])
@pytest.mark.parametrize(
    ("keywords", "is_refused"),
    [
        ({"RADESYS": "FK4"}, True),
        ({"EQUINOX": 1950.0}, True),
        ({"EPOCH": 1950.0}, True),
        ({"RADECSYS": "FK5", "EQUINOX": 1975}, True),
        ({"RADESYS": "FK5", "EQUINOX": 2000.0}, False),
        ({"RADESYS": "ICRS", "EQUINOX": 2015.5}, False),
        ({"EPOCH": 2016.0}, False),
    ],
    ids=str,
)
def test_the_keywords_of_fits_are_heeded_wherever_astropy_puts_them(
    sky, tmp_path, name, keywords, is_refused
):
    Table(STAR, meta=keywords).write(tmp_path / name)
    if is_refused:
        with pytest.raises(InvalidInput, match=REFUSAL):
            sky.match(tmp_path / name, STAR, 1).count()
    else:
        assert sky.match(tmp_path / name, STAR, 1).count() == 1


def test_a_column_of_fits_overrules_its_table_and_a_table_its_primary_header(sky, tmp_path):
    primary = fits.PrimaryHDU(header=fits.Header({"EQUINOX": 1950.0}))

    def count(**keywords):
        table = fits.table_to_hdu(Table(STAR))
        table.header.update(keywords)
        fits.HDUList([primary, table]).writeto(tmp_path / "a.fits", overwrite=True)
        return sky.match(tmp_path / "a.fits", STAR, 1).count()

    assert count(RADESYS="FK5") == count(RADE2="ICRS", RADE3="ICRS") == 1
    for keywords in ({}, {"RADESYS": "ICRS", "RADE2": "FK4"}):
        with pytest.raises(InvalidInput, match=REFUSAL):
            count(**keywords)


def test_one_file_of_a_folder_or_a_later_batch_is_enough_to_be_refused(sky, tmp_path):
    Table(STAR).write(tmp_path / "a.fits")
    Table(STAR, meta={"RADESYS": "FK4"}).write(tmp_path / "b.fits")
    sky.ingest("stars", tmp_path / "a.fits")
    for path in (tmp_path, tmp_path / "b.fits"):
        with pytest.raises(InvalidInput, match=REFUSAL):
            sky.ingest("stars", path, key="later")


@pytest.mark.parametrize("name", ["a.fits", "a.ecsv", "a.parquet"])
def test_a_skycoord_in_fk5_is_turned_as_astropy_turns_it_but_only_at_j2000(sky, tmp_path, name):
    def count(equinox):
        place = SkyCoord([0, 100, 250] * u.deg, [30, -60, 90] * u.deg, frame=FK5(equinox=equinox))
        Table({"place": place}).write(tmp_path / name, overwrite=True)
        return sky.match(tmp_path / name, place, 1e-6).count()

    assert count("J2000") == 3
    with pytest.raises(InvalidInput, match="frame 'fk5'"):
        count("J1975")


@pytest.mark.parametrize("keywords", [{"RADESYS": "FK4"}, {"equinox": 1950.0}, {"RADE2": "FK4"}])
def test_the_keywords_of_a_table_in_memory_are_heeded_as_in_its_file(sky, tmp_path, keywords):
    (table := Table(STAR, meta=keywords)).write(tmp_path / "a.fits")
    for form in (tmp_path / "a.fits", table, Table.read(tmp_path / "a.fits")):
        with pytest.raises(InvalidInput, match=REFUSAL):
            sky.match(form, STAR, 1).count()
    converted = Table({"id": [1], "place": SkyCoord([10], [30], unit="deg")}, meta=keywords)
    assert sky.match(converted, STAR, 1).count() == 1


@pytest.mark.parametrize("name", ["a.fits", "a.ecsv", "a.parquet", "a.vot", None])
@pytest.mark.parametrize("system", [B1950, '<COOSYS ID="old" equinox="J1975"/>'])
def test_an_answer_keeps_the_frame_of_its_columns(sky, tmp_path, system, name):
    answer = sky.sql("SELECT * FROM t", tables={"t": votable(tmp_path, system)})
    if name is None:
        copy = answer.to_astropy()
    else:
        answer.write(copy := tmp_path / f"copy_{name}")
    with pytest.raises(InvalidInput, match=REFUSAL):
        sky.match(copy, STAR, 1).count()
    assert sky.match(copy, STAR, 1, ra="RAJ2000").count() == 1
