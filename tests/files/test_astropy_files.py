"""A table means the same in memory as in a file that astropy wrote, or else it is refused."""

import subprocess

import astropy.units as u
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import ICRS, EarthLocation, SkyCoord
from astropy.table import Column, MaskedColumn, QTable, Table
from astropy.time import Time, TimeDelta
from astropy.utils.masked import Masked

from skyweave import InvalidInput
from tests.local_cluster import BINARY

POSITIONS = {"id": [1, 2, 3], "ra": [1.0, 2.0, 3.0] * u.deg, "dec": [4.0, 5.0, 6.0] * u.deg}
MIDDLE = [False, True, False]
# The last of these days ended with a leap second, and so had 86,401 seconds.
TIMES = ["2026-01-02T03:04:05.678", "1969-07-20T20:17:40.000", "2016-12-31T18:00:00.000"]
PLACES = SkyCoord([10.0, 20.0, 30.0], [-1.0, 0.0, 1.0], unit="deg")
DISTANCES = {"distance": [1.0, 2.0, 4.0] * u.kpc}
MOTIONS = {"pm_ra_cosdec": [4.0, 5, 6] * u.mas / u.yr, "pm_dec": [7.0, 8, 9] * u.mas / u.yr}
VELOCITIES = {"radial_velocity": [10.0, 11.0, 12.0] * u.km / u.s}

PLAIN = {
    "masked floats": MaskedColumn([1.5, 0.0, 2.5], mask=MIDDLE, unit="mag"),
    "masked integers": MaskedColumn([1, 2, 3], mask=MIDDLE, dtype="i2"),
    "masked quantity": Masked([1.0, 2.0, 3.0] * u.mJy, mask=MIDDLE),
    "masked arrays": MaskedColumn(np.ones((3, 2)), mask=[[0, 1], [1, 0], [0, 0]]),
    "quantity": [1.0, 2.0, 3.0] * u.mas / u.yr,
    "bytes": np.array([b"a", b"bc", b"d"]),
    "described": Column(
        [1, 2, 3], description="How often it was seen", meta={"ucd": "meta.number"}
    ),
}
SERIALIZED = {
    "masked text": MaskedColumn(["a", "b", "c"], mask=MIDDLE),
    "matrices": np.arange(18.0).reshape(3, 2, 3),
    "coordinate": PLACES,
    "frame": ICRS(PLACES.ra, PLACES.dec),
    "time": Time(TIMES),
    "modified julian date": Time([61000.123456789, 45000.5, 57753.75], format="mjd"),
    "julian date": Time([2461000.123456, 2445000.5, 2457754.25], format="jd"),
    "masked time": Time(np.ma.array(TIMES, mask=MIDDLE)),
    "leap second": Time(["2016-12-31T23:59:60.500", *TIMES[:2]]),
}
ONLY_WITH_MASKS = {
    "masked flags": MaskedColumn([True, True, False], mask=MIDDLE),
    "masked matrices": MaskedColumn(np.ones((3, 2, 3)), mask=np.eye(18)[7].reshape(3, 2, 3)),
}
COLUMNS = PLAIN | SERIALIZED | ONLY_WITH_MASKS
DATA_MASK = {"serialize_method": {MaskedColumn: "data_mask", Masked: "data_mask"}}
WAYS = {
    "parquet": ("a.parquet", {}, COLUMNS),
    "ecsv": ("a.ecsv", {}, COLUMNS),
    "ecsv with masks": ("a.ecsv", DATA_MASK, COLUMNS),
    "fits": ("a.fits", {}, PLAIN | SERIALIZED),
    "fits with masks": ("a.fits", DATA_MASK, COLUMNS),
    "votable": ("a.vot", {"format": "votable"}, PLAIN),
}
SERIALIZING = ["a.parquet", "a.ecsv", "a.fits"]

pytestmark = pytest.mark.filterwarnings("ignore::astropy.utils.exceptions.AstropyWarning")


def meaning(result):
    """Each column's name, type, values, unit and other labels."""
    table = result.to_arrow()

    def labels(field):
        found = {key.decode(): text.decode() for key, text in (field.metadata or {}).items()}
        return found | {"unit": u.Unit(found.get("unit", ""))}

    return [(f.name, f.type, table[f.name].to_pylist(), labels(f)) for f in table.schema]


@pytest.mark.parametrize("kind", [Table, QTable])
@pytest.mark.parametrize(
    ("way", "column"), [(way, column) for way in WAYS for column in WAYS[way][2]]
)
def test_a_file_gives_the_same_columns_as_its_table(load, tmp_path, kind, way, column):
    name, options, _ = WAYS[way]
    table = kind({"x": COLUMNS[column]} | POSITIONS)
    table.write(tmp_path / name, **options)
    assert meaning(load(tmp_path / name)) == meaning(load(table))


@pytest.mark.parametrize("unit", ["D", "ms", "ns"])
def test_numpy_times_stay_times_in_ecsv(load, tmp_path, unit):
    table = Table(POSITIONS | {"x": np.array([TIMES[0], "NaT", TIMES[1]], f"datetime64[{unit}]")})
    table.write(tmp_path / "a.ecsv")
    assert meaning(load(tmp_path / "a.ecsv")) == meaning(load(table))


@pytest.mark.parametrize("name", SERIALIZING)
def test_a_structured_column_is_one_column(load, tmp_path, name):
    rows = [(1, 2.5), (3, 4.5), (5, 6.5)]
    column = np.array(rows, [("name", "i4"), ("value", "f8")])
    Table(POSITIONS | {"x": column}).write(tmp_path / name)
    expected = [{"name": name, "value": value} for name, value in rows]
    assert load(tmp_path / name).to_arrow()["x"].to_pylist() == expected


@pytest.mark.parametrize("name", ["a.parquet", "a.ecsv"])
def test_two_times_in_a_row_are_not_taken_for_the_halves_of_one(load, tmp_path, name):
    Table(POSITIONS | {"x": Time([[59000.0, 59001.0]] * 3, format="mjd")}).write(tmp_path / name)
    with pytest.raises(InvalidInput, match="several times in each row"):
        load(tmp_path / name)


@pytest.mark.parametrize("name", SERIALIZING)
def test_a_coordinate_gives_the_positions(load, tmp_path, name):
    QTable({"id": [1, 2, 3], "where": PLACES}).write(tmp_path / name)
    expected = {"id": [1, 2, 3], "ra": [10.0, 20.0, 30.0], "dec": [-1.0, 0.0, 1.0]}
    assert load(tmp_path / name).to_arrow().to_pydict() == expected


@pytest.mark.parametrize("name", [*SERIALIZING, "no file"])
@pytest.mark.parametrize(
    "parts",
    [DISTANCES, MOTIONS, VELOCITIES, DISTANCES | MOTIONS | VELOCITIES],
    ids=["distances", "motions", "velocities", "all"],
)
def test_a_coordinate_keeps_the_parts_that_it_has_and_gains_none(load, tmp_path, name, parts):
    place = SkyCoord(PLACES.ra, PLACES.dec, **parts, obstime="J2016")
    given = QTable({"id": [1, 2, 3], "where": place})
    if name in SERIALIZING:
        given.write(tmp_path / name)
        given = tmp_path / name
    stored = QTable(load(given).to_astropy())
    assert stored.colnames == ["id", "ra", "dec", *parts]
    assert all(u.allclose(stored[part], values) for part, values in parts.items())


@pytest.mark.parametrize("name", SERIALIZING)
def test_a_part_of_a_coordinate_never_takes_the_name_of_another_column(load, tmp_path, name):
    place = SkyCoord(PLACES.ra, PLACES.dec, **DISTANCES, obstime=Time(TIMES))
    table = QTable({"id": [1, 2, 3], "a": place, "b": place, "distance": [7, 8, 9]})
    table.write(tmp_path / name)
    assert meaning(load(tmp_path / name)) == meaning(load(table))
    assert load(table).schema.names == [
        *["id", "ra", "dec", "a_distance", "obstime"],
        *["b_ra", "b_dec", "b_distance", "b_obstime", "distance"],
    ]
    table["b_ra"] = [1, 2, 3]
    table.write(tmp_path / name, overwrite=True)
    for given in (table, tmp_path / name):
        with pytest.raises(InvalidInput, match="b_ra"):
            load(given)


def test_motions_in_another_form_are_converted_in_a_table_and_refused_in_a_file(load, tmp_path):
    place = SkyCoord(PLACES.ra, PLACES.dec, **DISTANCES, **MOTIONS, **VELOCITIES)
    without_cosine = place.copy()
    without_cosine.differential_type = "spherical"
    for other in (place.galactic, without_cosine):
        table = QTable({"id": [1, 2, 3], "where": other})
        stored = QTable(load(table).to_astropy())
        for part, values in (DISTANCES | MOTIONS | VELOCITIES).items():
            assert u.allclose(stored[part], values)
        table.write(tmp_path / "a.ecsv", overwrite=True)
        with pytest.raises(InvalidInput, match=r"only astropy can convert.*Table\.read"):
            load(tmp_path / "a.ecsv")


@pytest.mark.filterwarnings("ignore:.*dubious year")
@pytest.mark.parametrize("year", [1600, 2300])
def test_a_time_that_no_timestamp_can_hold_is_refused_unless_it_is_masked(load, tmp_path, year):
    table = QTable(POSITIONS | {"x": Time([TIMES[0], f"{year}-01-01T00:00:00", TIMES[1]])})
    for name in SERIALIZING:
        table.write(tmp_path / name)
        with pytest.raises(InvalidInput):
            load(tmp_path / name)
    with pytest.raises(InvalidInput, match="outside the years 1678 to 2261"):
        load(table)
    table["x"][1] = np.ma.masked
    assert load(table).to_arrow()["x"].is_null().to_pylist() == MIDDLE


def test_a_time_on_another_scale_says_that_it_is_now_in_utc(load, tmp_path):
    result = load(QTable(POSITIONS | {"x": Time(["2020-05-31T00:00:37"] * 3, scale="tai")}))
    result.write(tmp_path / "a.ecsv")
    assert result.to_astropy()["x"][0] == np.datetime64("2020-05-31T00:00:00")
    for table in (result.to_astropy(), Table.read(tmp_path / "a.ecsv")):
        assert table["x"].description == "In UTC, converted from TAI"


def test_a_time_that_cannot_reach_utc_is_refused(load):
    with pytest.raises(InvalidInput, match="scale 'local'"):
        load(QTable(POSITIONS | {"x": Time(TIMES, scale="local")}))


@pytest.mark.parametrize(
    ("name", "unit"),
    [(name, unit) for name in [*SERIALIZING, "a.xml"] for unit in ["rad", "arcsec", "mas"]]
    + [("a.ecsv", unit) for unit in ["hourangle", "mrad", "arcmin", "uas", "mdeg", "10**-7 deg"]],
)
def test_positions_in_another_unit_of_angle_become_degrees(load, tmp_path, name, unit):
    table = QTable(POSITIONS | {axis: POSITIONS[axis].to(unit) for axis in ("ra", "dec")})
    table.write(tmp_path / name, **({"format": "votable"} if name == "a.xml" else {}))
    stored = load(tmp_path / name).to_astropy()
    for axis in ("ra", "dec"):
        assert stored[axis].unit == u.deg
        assert list(stored[axis]) == pytest.approx(POSITIONS[axis].value, rel=1e-14)


@pytest.mark.parametrize("unit", ["cycle", "km", "rad / s"])
def test_positions_in_any_other_unit_are_not_taken_for_degrees(load, tmp_path, unit):
    Table(POSITIONS | {"ra": [0.1, 0.2, 0.3] * u.Unit(unit)}).write(tmp_path / "a.parquet")
    with pytest.raises(InvalidInput, match=r"give positions in degrees.* Table\.read\(path\)"):
        load(tmp_path / "a.parquet")


@pytest.mark.parametrize("name", SERIALIZING)
@pytest.mark.parametrize(
    ("column", "complaint"),
    [
        (PLACES.fk4, r"frame 'fk4'.*Table\.read"),
        (PLACES.galactic, r"frame 'galactic'.*Table\.read"),
        (SkyCoord(PLACES, representation_type="cartesian"), r"cartesian.*Table\.read"),
        (Time(TIMES, scale="tai"), r"(?i)scale 'tai'.*Table\.read"),
        (TimeDelta([1, 2, 3], format="sec"), "TimeDelta.*plain columns"),
        (EarthLocation([1, 2, 3], [4, 5, 6]), "EarthLocation.*plain columns"),
    ],
)
def test_what_only_astropy_can_convert_is_refused(load, tmp_path, name, column, complaint):
    QTable(POSITIONS | {"x": column}).write(tmp_path / name)
    with pytest.raises(InvalidInput, match=complaint):
        load(tmp_path / name)


def test_a_mask_that_has_been_cut_from_its_file_is_missed(load, tmp_path):
    Table(POSITIONS | {"x": PLAIN["masked floats"]}).write(path := tmp_path / "a.parquet")
    pq.write_table(pq.read_table(path).drop_columns("x.mask"), path)
    with pytest.raises(InvalidInput, match=r"needs `x\.mask`"):
        load(path)


@pytest.mark.parametrize("header", ["datatype: [", "- " * 200_000], ids=["unfinished", "deep"])
def test_a_header_that_cannot_be_understood_is_not_ignored(load, tmp_path, header):
    table = pa.table({"id": [1], "ra": [1.0], "dec": [1.0]}, metadata={"table_meta_yaml": header})
    pq.write_table(table, tmp_path / "a.parquet")
    with pytest.raises(InvalidInput, match="unsound astropy header"):
        load(tmp_path / "a.parquet")


def test_only_some_files_of_a_folder_need_have_a_mask(load, tmp_path):
    table = Table(POSITIONS | {"x": PLAIN["masked floats"]})
    for row in range(3):
        table[row : row + 1].write(tmp_path / f"{row}.parquet")
    assert load(tmp_path).to_arrow()["x"].to_pylist() == [1.5, None, 2.5]


def test_the_commands_heed_masks_and_units_and_a_match_passes_over_what_it_does_not_read(tmp_path):
    table = Table(POSITIONS | {"e": PLAIN["masked floats"], "ra": POSITIONS["ra"].to("rad")})
    table.write(tmp_path / "a.parquet")
    Table(POSITIONS | {"seen": Time(TIMES, scale="tai")}).write(tmp_path / "b.fits")

    def lines(*arguments):
        return subprocess.check_output([BINARY, *arguments], cwd=tmp_path, text=True).split()

    assert lines("match", "a.parquet", "b.fits", "-r1", "--where=left_e < 2", "--count") == ["1"]
    statement = "SELECT round(ra, 9) AS ra, e FROM t ORDER BY id"
    assert lines("sql", statement, "--table=t=a.parquet") == ["ra,e", "1.0,1.5", "2.0,", "3.0,2.5"]
