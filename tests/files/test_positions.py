"""What a table says of its positions is heeded: its UCDs, its units, its names and its ranges."""

import csv
import subprocess

import astropy.units as u
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Column, Table

import skyweave
from skyweave import InvalidInput
from tests.local_cluster import BINARY

RA, DEC = np.array([150.0, 30.0, 300.0]), np.array([20.0, -10.0, 5.0])
STARS = {"id": [1, 2, 3], "ra": RA, "dec": DEC}
ELSEWHERE = np.array([7.0, 8.0, 9.0])
SEXAGESIMAL = ["10 00 00", "02 00 00", "20 00 00"], ["+20 00 00", "-10 00 00", "+05 00 00"]
MAIN = "pos.eq.ra;meta.main", "pos.eq.dec;meta.main"
PLAIN = "pos.eq.ra", "pos.eq.dec"


@pytest.fixture(scope="module")
def sky(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield sky


@pytest.fixture
def found(sky):
    """The ids of the three stars that a table has."""
    return lambda table, **options: sorted(
        sky.match(table, STARS, 0.01, **options).to_arrow()["right_id"].to_pylist()
    )


def pair(names, values=(RA, DEC), ucds=(None, None), units=(None, None)):
    return [
        Column(column, name, unit=unit, meta={"ucd": ucd} if ucd else {})
        for name, column, ucd, unit in zip(names.split(), values, ucds, units, strict=True)
    ]


def spread(west, east, south, north, rows=1000):
    """Rows that fill a box, with its corners among them."""
    ra, dec = np.linspace(west, east, rows), np.linspace(south, north, rows)
    return {"id": np.arange(rows), "ra": ra, "dec": np.random.default_rng(0).permutation(dec)}


@pytest.mark.parametrize("ending", [None, "vot", "ecsv"])
@pytest.mark.parametrize(
    "columns",
    [
        pair("ra dec", [ELSEWHERE] * 2) + pair("s_lon s_lat", ucds=MAIN),
        pair("ra dec", [ELSEWHERE] * 2, PLAIN) + pair("RA_ICRS DE_ICRS", ucds=MAIN),
        pair("ra dec", [ELSEWHERE] * 2) + pair("x y", ucds=["POS_EQ_RA_MAIN", "POS_EQ_DEC_MAIN"]),
        pair("ra dec", [ELSEWHERE] * 2, [f"{ucd};obs.field" for ucd in PLAIN])
        + pair("x y", ucds=PLAIN),
        pair("x y", ucds=PLAIN) + pair("e_x e_y", ucds=[f"stat.error;{ucd}" for ucd in MAIN]),
        pair("x y", [ELSEWHERE] * 2, MAIN) + pair("RAJ2000 DEJ2000", ucds=MAIN),
        pair("RAJ2000 DEJ2000", SEXAGESIMAL, MAIN) + pair("_RAJ2000 _DEJ2000", ucds=PLAIN),
        pair("RAJ2000 DEJ2000", SEXAGESIMAL) + pair("_RAJ2000 _DEJ2000"),
        pair("RAB1950 DEB1950", [ELSEWHERE] * 2, MAIN) + pair("_RA.icrs _DE.icrs", ucds=PLAIN),
        pair("RArad DErad", ucds=MAIN, units=["deg", "deg"]),
        pair("RArad DErad", np.radians([RA, DEC]), MAIN, ["rad", "rad"]),
        pair("ra dec", [RA / 15, DEC], units=["h", "deg"]),
        pair("ra dec", [RA / 15, DEC]) + pair("ra_deg dec_deg"),
        [*pair("RA DEC", [RA / 15, DEC]), Column(RA, "RAdeg")],
        pair("ra dec", units=["deg", "deg"]) + pair("RAdeg DEdeg", [ELSEWHERE] * 2),
    ],
    ids=lambda columns: ",".join(column.name for column in columns),
)
@pytest.mark.filterwarnings("ignore")
def test_the_position_that_a_table_declares_is_taken(found, tmp_path, columns, ending):
    table = Table(columns)
    if ending:
        table.write(path := tmp_path / f"a.{ending}", format="votable" if ending == "vot" else None)
    assert found(path if ending else table) == [1, 2, 3]


def test_a_named_position_wins_over_the_main_one(found):
    table = Table(pair("ra dec") + pair("x y", [ELSEWHERE] * 2, MAIN))
    assert (found(table), found(table, ra="ra")) == ([], [1, 2, 3])


def test_several_main_positions_are_not_chosen_between(found):
    table = Table(pair("ra dec") + pair("x y", ucds=MAIN) + pair("v w", ucds=MAIN))
    with pytest.raises(InvalidInput, match="name both ra and dec"):
        found(table)


def test_sql_joins_on_the_columns_that_it_names_whatever_is_main(sky):
    sky.ingest("joined", STARS)
    tables = {"t": Table(pair("ra dec") + pair("x y", [ELSEWHERE] * 2, MAIN))}
    join = "SELECT s.id FROM t JOIN joined s ON separation_arcsec(t.ra, t.dec, s.ra, s.dec) < 1"
    assert sky.sql(join, tables=tables).count() == 3


@pytest.mark.parametrize(
    ("ra", "dec", "unit"),
    [
        ("RA_hours", "Dec", "hour"),
        ("RAh", "DEdeg", "hour"),
        ("RA (hr)", "Dec (deg)", "hour"),
        ("ra_j2000_hours", "dec_j2000", "hour"),
        ("ra_rad", "dec_rad", "rad"),
        ("RArad", "DErad", "rad"),
        ("raInRadians", "decInRadians", "rad"),
    ],
)
def test_a_name_that_gives_another_unit_must_be_settled(found, tmp_path, ra, dec, unit):
    values = [RA / 15, DEC] if unit == "hour" else np.radians([RA, DEC])
    (table := Table(list(values), names=[ra, dec])).write(tmp_path / "a.csv")
    for given in (table, table.to_pandas(), tmp_path / "a.csv"):
        with pytest.raises(InvalidInput, match=f"set unit to '{unit}'"):
            found(given, ra=ra, dec=dec)
        assert found(given, ra=ra, dec=dec, unit=unit) == [1, 2, 3]
    assert found({ra: RA, dec: DEC}, ra=ra, dec=dec, unit="deg") == [1, 2, 3]


@pytest.mark.parametrize(
    "names",
    [
        "ra_h dec_h",
        "gal_ra gal_dec",
        "a b",
        "RA_J1991 DE_J1991",
        "ra_ep1950 de_ep1950",
        "ra_l de_l",
    ],
)
def test_a_name_that_only_resembles_a_unit_or_a_frame_is_accepted(found, names):
    ra, dec = names.split()
    assert found({ra: RA, dec: DEC}, ra=ra, dec=dec) == [1, 2, 3]


def test_the_hours_of_a_sexagesimal_position_are_not_the_position(found):
    table = Table({"RAh": [10] * u.h, "RAm": [30] * u.min, "DEd": [20] * u.deg})
    with pytest.raises(InvalidInput, match="only the hours"):
        found(table, ra="RAh", dec="DEd")


@pytest.mark.parametrize(
    "columns",
    [
        *map(pair, ["GLON GLAT", "l b", "lii bii", "gal_l gal_b", "_Glon _Glat", "l_deg b_deg"]),
        *map(pair, ["ecl_lon ecl_lat", "SGL SGB", "RAB1950 DEB1950", "ra_1950 dec_1950"]),
        *map(pair, ["RA1900 DE1900", "ra_fk4 dec_fk4"]),
        pair("x y", ucds=["pos.galactic.lon", "pos.galactic.lat"]),
        pair("ra dec", ucds=["POS_EC_LON", "POS_EC_LAT"]),
        [Column(RA, "ra", description="Right ascension (B1950)"), Column(DEC, "dec")],
    ],
    ids=lambda columns: columns[0].name,
)
def test_a_label_that_gives_another_frame_must_be_settled(sky, found, columns):
    table, names = Table(columns), {"ra": columns[0].name, "dec": columns[1].name}
    with pytest.raises(InvalidInput, match=r"in the frame .*set frame to 'icrs'"):
        found(table, **names)
    with pytest.raises(InvalidInput, match="in the frame"):
        sky.ingest("never", Table([Column([1, 2, 3], "id"), *columns]), **names)
    assert found(table, **names, frame="icrs") == [1, 2, 3]


def vizier(path, systems, columns):
    """A TSV as VizieR writes it. Each column is its name, unit, description, UCD and values."""
    lines = ["#", "#   VizieR Astronomical Server vizier.cds.unistra.fr", "#"]
    lines += [f"#Coosys\t{system}" for system in systems]
    lines += [f"#Column\t{name}\t(F9.5)\t{text}\t[ucd={ucd}]" for name, _, text, ucd, _ in columns]
    cells = [[name, unit, "-" * 9, *map(str, values)] for name, unit, _, _, values in columns]
    lines += ["\t".join(row) for row in zip(*cells, strict=True)]
    path.write_text("\n".join(lines) + "\n")
    return path


def described(names, text, ucds, values=(RA, DEC), units=("deg", "deg")):
    return list(zip(names.split(), units, [text] * 2, ucds, values, strict=True))


J2000, B1950, GALACTIC = "J2000:\teq_FK5 J2000", "B1950:\teq_FK4 B1950", "G:\tgalactic"
COMPUTED = described("_RA _DE", "Position (FK5, Equinox=J2000.0) (computed by VizieR)", PLAIN)
OLD = described("RA DE", "Position", MAIN, [ELSEWHERE] * 2)


@pytest.mark.parametrize(
    ("systems", "columns"),
    [
        ([J2000], described("RA DE", "Position", MAIN)),
        (["H_2016.000:\tICRS"], described("RA DE", "Position", MAIN)),
        ([B1950, J2000], OLD + COMPUTED),
        (
            [J2000],
            described("ra dec", "Field", PLAIN, [ELSEWHERE] * 2) + described("x y", "Star", MAIN),
        ),
        (
            [J2000],
            described("RAJ2000 DEJ2000", "Position", MAIN, SEXAGESIMAL, ['"h:m:s"', '"d:m:s"'])
            + COMPUTED,
        ),
        (
            [GALACTIC, J2000],
            described(
                "GLON GLAT", "Position", ["pos.galactic.lon", "pos.galactic.lat"], [ELSEWHERE] * 2
            )
            + described("RA DE", "Position", MAIN),
        ),
    ],
)
def test_the_comments_of_vizier_say_where_the_position_is(found, tmp_path, systems, columns):
    assert found(vizier(tmp_path / "a.tsv", systems, columns)) == [1, 2, 3]


@pytest.mark.parametrize("systems", [[B1950], [J2000, B1950], [GALACTIC], ["E:\teq_FK5 J1975"]])
def test_the_frame_in_the_comments_of_vizier_is_heeded(found, tmp_path, systems):
    path = vizier(tmp_path / "a.tsv", systems, described("RA DE", "Position", MAIN))
    with pytest.raises(InvalidInput, match="declared to be in the frame"):
        found(path)
    assert found(path, frame="icrs") == [1, 2, 3]


def test_what_is_stated_overrules_what_is_declared(found):
    table = Table(STARS, units={"ra": "rad", "dec": "rad"}, meta={"RADESYS": "FK4"})
    assert found(table, unit="deg", frame="ICRS") == [1, 2, 3]
    for options in ({"unit": "furlong"}, {"frame": "galactic"}):
        with pytest.raises(InvalidInput, match=next(iter(options.values()))):
            found(STARS, **options)


@pytest.mark.parametrize(
    ("box", "unit"),
    [
        ((0, 24, -90, 90), "hour"),
        ((0.67, 23.4, -34.8, 69.7, 110), "hour"),
        ((0, 23.9, 0, 89, 200_000), "hour"),
        ((0, 6.2832, -1.57, 1.57), "rad"),
        ((-3.14, 3.14, -1.5, 0.1), "rad"),
    ],
)
def test_a_whole_table_that_fills_the_sky_in_another_unit_is_refused(sky, request, box, unit):
    table, name = spread(*box), f"filled_{request.node.callspec.indices['box']}"
    with pytest.raises(InvalidInput, match=f"set unit to '{unit}'"):
        sky.match(STARS, table, 1).count()
    with pytest.raises(InvalidInput, match=f"set unit to '{unit}'"):
        sky.ingest(name, table)
    assert sky.match(Table(table, units={"ra": "deg"}), STARS, 1).count() == 0
    sky.ingest(name, table, unit=unit)
    expected = table["ra"] * 15 if unit == "hour" else np.degrees(table["ra"])
    assert sky.search(name).to_arrow().sort_by("id")["ra"].to_numpy() == pytest.approx(
        expected % 360
    )


@pytest.mark.parametrize(
    "box",
    [
        (1.25, 4.75, -0.75, 2.75),
        (2.5, 3.5, 0.5, 1.5),
        (0, 6, -1, 1),
        (-3, 3, -1.25, 1.25),
        (0, 24, -12, 12),
        (0, 3.2, -90, 90),
        (0, 25, -90, 90),
        (0, 24, -90, 90, 20),
    ],
    ids=str,
)
def test_an_honest_field_or_slice_is_in_degrees(sky, box):
    assert sky.match(spread(*box), spread(*box), 0.001).count() == len(spread(*box)["id"])


def test_an_append_a_part_and_a_table_in_sql_are_judged_by_their_ranges_too(sky):
    strip = spread(0, 24, -90, 90, 2000)
    sky.ingest("appended", STARS)
    sky.ingest("in_parts", STARS, key="load", part=(1, 2))
    # The last may go straight to the nodes.
    for name, options in (
        ("in_parts", {"key": "load", "part": (0, 2)}),
        *[("appended", {"key": key}) for key in "ab"],
    ):
        with pytest.raises(InvalidInput, match="set unit to 'hour'"):
            sky.ingest(name, strip, **options)
        assert sky.ingest(name, strip, unit="deg", **options).rows >= 2000
    join = "SELECT t.id FROM t JOIN in_parts p ON separation_arcsec({}, t.dec, p.ra, p.dec) < 1"
    with pytest.raises(InvalidInput, match=r"1 \* x for degrees.* the sky in hours"):
        sky.sql(join.format("t.ra"), tables={"t": strip}).count()
    assert sky.sql(join.format("1 * t.ra"), tables={"t": strip}).count() == 2000


@pytest.mark.parametrize(
    "text",
    [
        "SELECT distance({0}(avg(ra)), {0}(avg(dec)), 0, 0) FROM t",
        "SELECT distance({0}(a), {0}(d), 0, 0) FROM (SELECT median(ra) a, max(dec) d FROM t)",
        "SELECT healpix(3, {0}(lag(ra) OVER (ORDER BY id)), {0}(coalesce(dec, 0))) FROM t",
        "SELECT distance({0}((SELECT min(ra) FROM t)), 0, 0, 0)",
    ],
)
def test_a_mean_of_positions_is_doubted_as_they_are(sky, text):
    radians = pa.table(spread(0, 6.28, -1.5, 1.5, 2000))
    named = radians.slice(0, 5).rename_columns({"ra": "ra_rad"})
    by_name = "WITH t AS (SELECT id, min(ra_rad) AS ra, min(dec) AS dec FROM u GROUP BY id) "
    for start, tables in ("", {"t": radians}), (by_name, {"u": named}):
        with pytest.raises(InvalidInput, match="in radians"):
            sky.sql(start + text.format(""), tables=tables).count()
        assert sky.sql(start + text.format("degrees"), tables=tables).count() > 0
    assert sky.sql(text.format(""), tables={"t": spread(0, 360, -80, 80, 2000)}).count() > 0


def test_an_answer_in_hours_is_doubted_until_it_is_converted(sky):
    hours = sky.sql("SELECT * FROM t", tables={"t": spread(0, 24, -90, 90, 2000)}).to_arrow()
    text = "SELECT distance(ra, dec, 0, 0) FROM t"
    with pytest.raises(InvalidInput, match="x for hours"):
        sky.sql(text, tables={"t": hours}).count()
    place = hours.column_names.index("ra")
    degrees = hours.set_column(place, hours.field("ra"), [hours["ra"].to_numpy() * 15])
    assert sky.sql(text, tables={"t": degrees}).count() == 2000


def test_a_later_batch_cannot_forget_the_unit_of_the_first(sky):
    in_hours = {"id": [1, 2, 3], "x": RA / 15, "y": DEC}
    sky.ingest("in_hours", in_hours, ra="x", dec="y", unit="hour")
    with pytest.raises(InvalidInput, match="first batch had it in hours"):
        sky.ingest("in_hours", in_hours)
    sky.ingest("in_hours", in_hours, unit="hour")
    sky.ingest("in_hours", in_hours | {"x": RA}, unit="deg")
    assert sky.match("in_hours", STARS, 0.01).count() == 9


def test_a_stated_unit_is_not_applied_to_other_columns_than_the_catalogs(sky, tmp_path):
    rows = pa.table(STARS | {"x": RA / 15, "y": DEC})
    sky.ingest("two_pairs", rows, ra="x", dec="y")
    pq.write_table(rows, tmp_path / "a.parquet")
    with pytest.raises(InvalidInput, match="the catalog has it in 'x'"):
        sky.ingest("two_pairs", tmp_path / "a.parquet", unit="hour")


def test_a_batch_that_is_only_repeated_is_not_doubted(sky):
    receipt = sky.ingest("repeated", STARS, key="first")
    for same in (STARS | {"ra": RA + 3600}, Table(STARS, meta={"RADESYS": "FK4"})):
        assert sky.ingest("repeated", same, key="first") == receipt
        with pytest.raises(InvalidInput):
            sky.ingest("repeated", same, key="second")


@pytest.mark.parametrize("ra", [-999.0, 9999.0, 103000.0, 720.5, -360.5])
def test_an_ra_that_is_over_a_turn_outside_the_circle_is_refused(sky, found, ra):
    table = STARS | {"ra": [150.0, ra, 300.0]}
    with pytest.raises(InvalidInput, match=r"row 1.*column 'ra'.*0 to 360"):
        found(table)
    with pytest.raises(InvalidInput, match="0 to 360"):
        sky.ingest("absurd", table)


def test_sql_heeds_the_names_of_columns_that_it_places_on_the_sky(sky):
    tables = {"t": STARS | {"glon": RA, "glat": DEC, "ra_hours": RA / 15}}

    def count(condition):
        return sky.sql(f"SELECT id FROM t WHERE {condition}", tables=tables).count()

    with pytest.raises(InvalidInput, match="galactic"):
        count("separation_arcsec(glon, glat, ra, dec) < 1")
    with pytest.raises(InvalidInput, match="hours"):
        count("in_cone(ra_hours, dec, 150, 20, 1)")
    assert count("in_cone(15 * ra_hours, dec, 150, 20, 1)") == 1
    assert count("in_cone(glon, glat, 150, 20, 1)") == 1


def test_the_command_line_settles_each_side(tmp_path):
    Table({"RA_hours": RA / 15, "Dec": DEC}).write(tmp_path / "hours.csv")
    Table({"l": RA, "b": DEC}).write(tmp_path / "named.csv")

    def run(words):
        command = [BINARY, *words.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    sides = "hours.csv named.csv -r 1 --left-ra RA_hours --right-ra l --right-dec b"
    assert "set unit to 'hour'" in run(f"match {sides}").stderr
    assert "galactic" in run(f"match {sides} --left-unit hour").stderr
    settled = f"{sides} --left-unit hour --right-frame icrs"
    assert len(list(csv.DictReader(run(f"match {settled}").stdout.splitlines()))) == 3
    assert run(f"verify {settled}").returncode == 0
    own = run("match hours.csv hours.csv -r 1 --ra RA_hours --unit hour --keep left --columns *")
    rows = csv.DictReader(own.stdout.splitlines())
    assert sorted(float(row["left_RA_hours"]) for row in rows) == sorted(RA)


@pytest.fixture
def hats(sky, tmp_path, request):
    """A HATS collection whose positions are not in its `ra` and `dec`."""
    name = f"hats_{abs(hash(request.node.name))}"
    rows = {"id": [1, 2, 3], "ra": ELSEWHERE, "dec": ELSEWHERE, "x": RA, "y": DEC}
    sky.ingest(name, rows, ra="x", dec="y")
    sky.export(name, tmp_path / "hats")
    return tmp_path / "hats"


def upload(bucket, folder):
    for file in filter(lambda path: path.is_file(), folder.rglob("*")):
        bucket.upload_file(file, str(file.relative_to(folder.parent)))


def test_the_properties_of_hats_are_heeded_however_it_is_named(found, bucket, hats):
    upload(bucket, hats)
    ways = ["", "/catalog/", "/catalog/dataset", "/catalog/dataset/Norder=*/**/*.parquet"]
    one = next(hats.glob("catalog/dataset/Norder=*/*/*.parquet")).relative_to(hats)
    for root in (hats, "s3://vault/hats"):
        assert [found(f"{root}{way}") for way in ways] == [[1, 2, 3]] * len(ways)
        assert found(f"{root}/{one}") == pq.read_table(hats / one)["id"].to_pylist()


def test_a_partition_that_is_lost_from_a_bucket_is_missed(found, bucket, hats):
    next(hats.glob("catalog/dataset/Norder=*/*/*.parquet")).unlink()
    upload(bucket, hats)
    with pytest.raises(InvalidInput, match="its properties say 3"):
        found("s3://vault/hats/catalog/dataset")


@pytest.mark.parametrize("ending", [None, "fits", "vot"])
@pytest.mark.parametrize("units", [("rad", None), (None, "rad"), ("arcmin", None)])
def test_half_a_position_does_not_borrow_degrees_beside_another_unit(
    sky, found, tmp_path, units, ending
):
    given = Table([Column([1, 2, 3], "id"), *pair("ra dec", np.radians([RA, DEC]), units=units)])
    if ending:
        given.write(path := tmp_path / f"a.{ending}", format={"vot": "votable"}.get(ending))
        given = path
    sky.ingest("halves", STARS, key="first")
    for call in [
        lambda: found(given),
        lambda: sky.ingest("halves", given),
        lambda: sky.sql("SELECT healpix(3, ra, dec) FROM t", tables={"t": given}).count(),
    ]:
        with pytest.raises(InvalidInput, match="the other half of the position is in"):
            call()
    assert found(given, unit="rad") == [1, 2, 3]


def test_a_declination_beside_hours_is_in_degrees(found, tmp_path):
    table = Table(pair("ra dec", [RA / 15, DEC], units=("hourangle", None)))
    table.write(tmp_path / "a.ecsv")
    assert found(table) == found(tmp_path / "a.ecsv") == [1, 2, 3]


@pytest.mark.parametrize(
    ("description", "unit"), [("Right ascension (hours)", "hour"), ("RA in radians", "rad")]
)
def test_a_description_that_gives_another_unit_must_be_settled(found, description, unit):
    table = Table(pair("ra dec", [RA / 15, DEC] if unit == "hour" else np.radians([RA, DEC])))
    table["ra"].description = description
    with pytest.raises(InvalidInput, match=f"set unit to '{unit}'"):
        found(table)
    assert found(table, unit=unit) == [1, 2, 3]
    table = Table(pair("ra dec"))
    table["ra"].description = "RA in degrees, converted from hours"
    assert found(table) == [1, 2, 3]


@pytest.mark.parametrize("kind", [pa.float64(), pa.float32(), pa.int64()])
@pytest.mark.parametrize("rows", ["t", "(SELECT ra AS ra, dec FROM t) AS u"])
def test_a_placeholder_in_a_table_for_sql_is_not_joined(sky, rows, kind):
    sky.ingest("wrapped", {"id": [1], "x": [81.0], "y": [20.0]}, ra="x", dec="y", key="first")
    tables = {"t": pa.table({"ra": pa.array([-999, 81, None], kind), "dec": [20.0] * 3})}

    def count(ra, rest=""):
        near = f"separation_arcsec({ra}, dec, x, y) < 1"
        return sky.sql(f"SELECT 1 FROM {rows} JOIN wrapped ON {near} {rest}", tables=tables).count()

    with pytest.raises(InvalidInput, match="RA is -999"):
        count("ra")
    assert count("ra", "WHERE ra >= 0") == 1
    assert count("ra % 360") == 2
    with pytest.raises(InvalidInput, match="RA is -999"):
        sky.sql(f"SELECT 1 FROM {rows} WHERE in_cone(ra, dec, 81, 20, 1)", tables=tables).count()


def test_hours_that_a_statement_has_returned_are_not_doubted_once_converted(sky, name):
    rows = sky.sql("SELECT * FROM t", tables={"t": spread(0, 24, -90, 90)}).to_arrow()
    degrees = pa.array(15 * rows["ra"].to_numpy())
    rows = rows.set_column(rows.schema.get_field_index("ra"), rows.field("ra"), degrees)
    assert sky.ingest(name, rows).rows == 1000
    assert sky.sql("SELECT separation_arcsec(1 * ra, dec, 0, 0) FROM t", tables={"t": rows}).count()


def test_means_of_sound_positions_are_not_doubted(sky):
    table = pa.table({"ra": [10.0], "dec": [1.0], "l": [5.0], "b": [3.0]})
    table = table.append_column(
        pa.field("size", pa.float64(), metadata={"unit": "arcsec"}), [[2.0]]
    )
    means = "SELECT avg(l) p, avg(b) q, sum(l * 2) / 2 x, sum(b * 2) / 2 y FROM t"
    for text in (
        "SELECT size, distance(avg(ra), avg(dec), 10, 1) AS d FROM t GROUP BY 1, size",
        f"SELECT distance(p, q, x, y) AS d FROM ({means})",
    ):
        assert sky.sql(text, tables={"t": table}).to_arrow()["d"].to_pylist() == [0]


def test_a_sky_in_order_of_ra_is_not_taken_for_hours_at_24_degrees(load):
    ra = np.sort(np.append(np.arange(0.05, 360, 0.1), 24.0005))
    dec = np.random.default_rng(0).uniform(-80, 80, len(ra))
    assert load({"id": np.arange(len(ra)), "ra": ra, "dec": dec}).count() == len(ra)
