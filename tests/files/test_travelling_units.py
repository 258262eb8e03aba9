"""What is known of a column travels with it, so an error, a motion or a radius is never misread."""

import itertools
import random

import pytest
from astropy.table import Table

import skyweave
from skyweave import InvalidInput

ENDINGS = ["parquet", "fits", "ecsv", "vot", "csv", "tsv"]
ARCSEC = {"arcsec": 1, "mas": 1e-3, "arcmin": 60, "deg": 3600}
# An error of 2" and a radius of 6" reach the first two stars. A motion of 2"/yr leads to the third.
STARS = {"id": [1, 2, 3, 4], "ra": [30.0] * 4, "dec": [it / 3600 for it in (0, 5, 20, 100)]}
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        sky.ingest("moving", STARS | {"pmra": [0.0] * 4, "pmdec": [0.0] * 4}, epoch=2016)
        yield sky


def fresh():
    return f"table_{next(NUMBERS)}"


def partners(answer, column="right_id"):
    return sorted(answer.to_arrow()[column].to_pylist())


def as_error(sky, table, name):
    return partners(sky.match(table, STARS, sigma=3, error=name, right_error=1e-3))


def as_radius(sky, table, name):
    return partners(sky.match(STARS, table, name), "left_id")


def as_motion(sky, table, *names):
    return partners(sky.match(table, "moving", 1, pm=names, epoch=2006, at_epoch=2016))


def first_table(chance, folder, units, columns):
    """One row whose `columns` are in these `units`, which it declares, names or only remarks on."""
    way = chance.choice(["declared", "named", "remarked"])
    if way == "named":
        columns = {f"{name}_{units.replace('/', '_')}": it for name, it in columns.items()}
    table = Table([{"id": 1, "ra": 30.0, "dec": 0.0} | columns])
    if way == "declared":
        for name in columns:
            table[name].unit = units
    elif way == "remarked":
        table.meta["comments"] = [f"errors, radii and motions are in {units}"]
    table.write(path := folder / "first.ecsv")
    return path, list(columns)


def passed_on(sky, chance, folder, table, names):
    """The same row after one more step, and what its columns are then called."""

    def selected(text):
        return sky.sql(text, tables={"t": table})

    step = chance.choice(["ingest", "match", "compute", "union", "save", "copy", "astropy"])
    if step == "ingest":
        sky.ingest(catalog := fresh(), table, id="id")
        if chance.random() < 0.5:
            return sky.search(catalog, where="ra > 0"), names
        sky.export(catalog, path := folder / f"{fresh()}.{chance.choice(ENDINGS)}")
        return path, names
    if step == "match":
        table = sky.match(table, STARS, 1, columns="left.*")
        kept = ", ".join(f"left_{name} AS {name}" for name in ["id", "ra", "dec", *names])
        return selected(f"SELECT {kept} FROM t"), names
    if step == "compute":
        form = chance.choice(
            ["{0}", "{0} + 0", "sqrt({0} * {0})", "2 * {0} / 2", "greatest({0}, 0)", "0 * id + {0}"]
        )
        new = ["mu_east", "mu_north"] if len(names) == 2 else [chance.choice(["err", "size"])]
        made = ", ".join(
            f"{form.format(old)} AS {name}" for old, name in zip(names, new, strict=True)
        )
        return selected(f"SELECT id, ra, dec, {made} FROM t"), new
    if step == "union":
        none = ", ".join("ra * 0 / ra" for _ in names)
        kept = f"SELECT id, ra, dec, {', '.join(names)} FROM t"
        return selected(f"{kept} UNION ALL SELECT id, ra, dec, {none} FROM t WHERE id < 0"), names
    if step == "save":
        selected("SELECT * FROM t").save(saved := fresh())
        return sky.sql(f"SELECT * FROM {saved}"), names
    if step == "astropy":
        return selected("SELECT * FROM t").to_astropy(), names
    selected("SELECT * FROM t").write(path := folder / f"{fresh()}.{chance.choice(ENDINGS)}")
    return path, names


@pytest.mark.parametrize("seed", range(120))
def test_any_chain_of_steps_gives_the_right_pairs_or_a_refusal_whose_remedy_does(
    store, tmp_path, seed
):
    chance = random.Random(seed)
    unit = chance.choice(list(ARCSEC))
    use, wanted, columns = [
        (as_error, [1, 2], {"err": 2}),
        (as_radius, [1, 2], {"size": 6}),
        (as_motion, [3], {"mu_east": 0, "mu_north": 2}),
    ][seed % 3]
    columns = {name: value / ARCSEC[unit] for name, value in columns.items()}
    if unit == "mas" and chance.random() < 0.5:
        columns = {name: round(value) for name, value in columns.items()}
    if use is as_motion:
        unit, columns = (
            ("deg", {it: columns[it] / 60 for it in columns})
            if unit == "arcmin"
            else (unit, columns)
        )
        unit += "/yr"
    table, names = first_table(chance, tmp_path, unit, columns)
    for _ in range(chance.randint(1, 5)):
        table, names = passed_on(store, chance, tmp_path, table, names)
    try:
        assert use(store, table, *names) == wanted
    except InvalidInput as refusal:
        assert f":{unit}'" in str(refusal)
        assert use(store, table, *(f"{name}:{unit}" for name in names)) == wanted


def row(**columns):
    return {"id": [1], "ra": [30.0], "dec": [0.0]} | {name: [it] for name, it in columns.items()}


def declared(unit, **columns):
    return Table(row(**columns), units=dict.fromkeys(columns, unit))


def test_a_radius_is_in_the_unit_that_ends_its_name_or_that_is_stated(sky, name):
    sky.ingest(name, row(radius_arcmin=0.1, size=0.1, petroRad=6.0))
    for radius in "radius_arcmin", "size:arcmin", "petroRad":
        assert as_radius(sky, name, radius) == [1, 2]
        receipt = sky.ingest(f"{name}_stars", STARS, match={name: radius})
        assert sorted(receipt.matches[name]["left_id"].to_pylist()) == [1, 2]


def test_a_later_batch_brings_its_doubt_to_a_catalogs_radii_only_if_asked(sky, name):
    sky.ingest(name, row(size=6.0))
    assert as_radius(sky, name, "size") == [1, 2]
    later = Table(row(size=0.1), meta={"comments": ["sizes in arcmin"]})
    with pytest.raises(InvalidInput, match="evolve=True"):
        sky.ingest(name, later, key="later")
    assert as_radius(sky, name, "size") == [1, 2]
    version = sky.ingest(name, later, key="later", evolve=True).version
    assert sky.ingest(name, later, key="later").version == version
    with pytest.raises(InvalidInput, match=r"in radius, such as .*'size:arcmin'"):
        as_radius(sky, name, "size")


@pytest.mark.parametrize(
    ("unit", "value", "error", "is_in_arcsec"),
    [
        ("mas", 2000, "err / 1000.0", True),
        ("mas", 1000, "sqrt(err * err + 3e6) / 1000", True),
        ("arcsec", 1, "2 * err", True),
        ("mas", 1000, "2 * err", False),
        ("arcsec", 2, "err * 1000", False),
    ],
)
def test_a_computed_error_is_in_doubt_unless_it_is_in_arcseconds(
    store, unit, value, error, is_in_arcsec
):
    tables = {"t": declared(unit, err=value)}
    table = store.sql(f"SELECT id, ra, dec, {error} AS err FROM t", tables=tables)
    if not is_in_arcsec:
        with pytest.raises(InvalidInput, match="'err:mas'"):
            as_error(store, table, "err")
    assert as_error(store, table, "err" if is_in_arcsec else "err:mas") == [1, 2]


def test_a_distance_is_not_taken_for_a_radius_in_arcseconds(store):
    def sized(size):
        measured = "SELECT *, distance(ra, dec, 30, 6 / 3600.0) AS d FROM t"
        return store.sql(f"SELECT *, {size} AS size FROM ({measured})", tables={"t": row()})

    assert as_radius(store, sized("d"), "size") == [1, 2]
    assert as_radius(store, sized("3600 * d"), "size") == [1, 2]
    with pytest.raises(InvalidInput, match="'size:deg'"):
        as_radius(store, sized("2 * d"), "size")


def test_a_union_does_not_mix_two_units(store):
    tables = {"a": declared("Jy", flux=2.0), "b": declared("mJy", flux=40.0)}
    union = (
        "SELECT id, {} AS flux FROM a UNION ALL SELECT 2, flux FROM b ORDER BY flux DESC LIMIT 1"
    )
    with pytest.raises(InvalidInput, match="convert it"):
        store.sql(union.format("flux"), tables=tables)
    assert partners(store.sql(union.format("flux * 1000"), tables=tables), "id") == [1]


@pytest.mark.parametrize("name", ["err (°)", "errRad", "err [rad]", "err'", "sigma_radians_x"])
def test_any_unit_in_the_name_of_an_error_casts_a_doubt(store, name):
    with pytest.raises(InvalidInput, match="name it with its unit"):
        as_error(store, row(**{name: 2.0}), name)


@pytest.mark.parametrize("ending", ["as_yr", "deg", "rad", "s_yr", "mas_day"])
def test_so_it_does_in_the_name_of_a_motion(store, ending):
    columns = {f"pmra_{ending}": 0.0, f"pmdec_{ending}": 2.0}
    with pytest.raises(InvalidInput, match="name it with its unit"):
        as_motion(store, row(**columns), *columns)


def test_rubins_names_need_a_unit_unless_their_values_are_too_large_for_degrees(store):
    names = "raErr", "decErr"
    alerts = row(raErr=2 / 3600, decErr=2 / 3600)
    with pytest.raises(InvalidInput, match="'raErr:deg'"):
        as_error(store, alerts, names)
    with pytest.raises(InvalidInput, match="'e:deg'"):
        as_error(store, store.sql('SELECT *, "raErr" AS e FROM t', tables={"t": alerts}), "e")
    assert as_error(store, alerts, ("raErr:deg", "decErr:deg")) == [1, 2]
    assert as_error(store, row(raErr=2.0, decErr=2.0), names) == [1, 2]


def test_errors_that_were_accepted_as_arcseconds_are_not_stored_in_doubt(store):
    store.ingest(catalog := fresh(), row(raErr=2.0, decErr=2.0), error=("raErr", "decErr"))
    pairs = store.match(STARS, catalog, 200, where='sep_arcsec < 3 * right."raErr"')
    assert partners(pairs, "left_id") == [1, 2]


def test_a_doubt_about_the_frame_is_not_stored_on_the_errors_of_a_position(store, tmp_path):
    table = Table(row(ra_err=0.1, dec_err=0.1), meta={"comments": ["converted from B1950"]})
    store.ingest(catalog := fresh(), table, frame="icrs")
    mean = "sum(ra / ra_err) / sum(1 / ra_err) AS ra, sum(dec / dec_err) / sum(1 / dec_err) AS dec"
    assert partners(store.match(store.sql(f"SELECT {mean} FROM {catalog}"), STARS, 1)) == [1]


@pytest.mark.parametrize("name", ["H", "rad", "[Fe/H]"])
def test_a_name_before_the_position_in_a_comment_is_not_taken_for_a_unit(store, tmp_path, name):
    (path := tmp_path / "a.txt").write_text(f"# id J {name} ra dec\n1 9.1 9.5 30.0 0.0\n")
    assert partners(store.match(path, STARS, 1)) == [1]


def test_gaias_errors_stay_in_doubt_without_gaias_other_columns(store):
    store.ingest(catalog := fresh(), gaia := row(ra_error=2000.0, parallax=1.0))
    selected = store.sql("SELECT id, ra, dec, ra_error FROM t", tables={"t": gaia})
    for table in selected, store.search(catalog, columns=["id", "ra", "dec", "ra_error"]):
        with pytest.raises(InvalidInput, match="'ra_error:mas'"):
            as_error(store, table, "ra_error")


def test_an_epoch_in_days_is_refused(store):
    for table, name in (declared("d", time=1389.0), "time"), (row(btjd=1389.0), "btjd"):
        with pytest.raises(InvalidInput, match="give a Julian year"):
            store.match(table, "moving", 1, epoch=name).count()
    assert store.match(declared("yr", time=2018.7), "moving", 1, epoch="time").count() == 1


@pytest.fixture(scope="module")
def fast(store):
    store.ingest(name := fresh(), row(east=0.0, north=2000.0), pm=("east", "north"), epoch=2006)
    return name


def test_the_rows_of_a_search_move_as_their_catalogs_do(store, fast, tmp_path):
    (found := store.search(fast, where="ra > 0")).save(saved := fresh())
    found.write(path := tmp_path / "found.fits")
    store.ingest(catalog := fresh(), path)
    for table in found, saved, path, catalog:
        assert partners(store.match(table, "moving", 1, at_epoch=2016)) == [3]


def test_rows_that_have_lost_track_of_their_motions_are_not_left_standing(store, fast, tmp_path):
    store.export(fast, path := tmp_path / "fast.csv")
    selected = store.sql(f"SELECT * FROM {fast}")
    store.ingest(catalog := fresh(), selected)
    for table in path, selected, catalog, store.search(fast).to_astropy():
        with pytest.raises(InvalidInput, match="name them as pm"):
            store.match(table, "moving", 1, at_epoch=2016).count()
    assert partners(store.match(path, "moving", 1, pm=("east", "north"), at_epoch=2016)) == [3]
    pairs = store.match(STARS, "moving", 1, columns="*")
    assert store.match(pairs, "moving", 1, ra="left_ra", dec="left_dec", at_epoch=2016).count() == 4
    with pytest.raises(InvalidInput, match="name them as pm"):
        store.match(pairs, "moving", 1, ra="right_ra", dec="right_dec", at_epoch=2016).count()


def test_no_position_is_moved_from_the_epoch_of_another(store, tmp_path):
    names = {
        "RA_ICRS": "a",
        "DE_ICRS": "a",
        "RAJ2000": "b",
        "DEJ2000": "b",
        "pmRA": "a",
        "pmDE": "a",
    }
    fields = "".join(
        f'<FIELD name="{it}" ref="{at}" datatype="double"/>' for it, at in names.items()
    )
    cells = "".join(f"<TD>{it}</TD>" for it in (1, 30, 5 / 3600, 30, 0, 0, 1000))
    (path := tmp_path / "a.vot").write_text(
        '<VOTABLE><RESOURCE><COOSYS ID="a" system="ICRS" epoch="J2001"/>'
        '<COOSYS ID="b" system="ICRS" epoch="J1996"/><TABLE><FIELD name="id" datatype="int"/>'
        f"{fields}<DATA><TABLEDATA><TR>{cells}</TR></TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"
    )
    store.ingest(catalog := fresh(), path, ra="RA_ICRS", dec="DE_ICRS")
    second = {"ra": "RAJ2000", "dec": "DEJ2000", "at_epoch": 2016}
    with pytest.raises(InvalidInput, match="give 1996 as epoch"):
        store.match(store.search(catalog), "moving", 1, **second).count()
    rest = store.search(catalog, columns=["id", *names])
    assert partners(store.match(rest, "moving", 1, epoch=1996, **second)) == [3]
    moved = 'SELECT "RA_ICRS" AS ra, "DE_ICRS" + 15 * "pmDE" / 3.6e6 AS dec, "pmRA", "pmDE" FROM t'
    with pytest.raises(InvalidInput, match="no epoch"):
        store.match(store.sql(moved, tables={"t": path}), "moving", 1, at_epoch=2016).count()


@pytest.mark.parametrize(
    "columns",
    [
        "*",
        "id, cos(radians(l)) * cos(radians(b)) / parallax AS x, 8 - sin(radians(l)) AS y",
        "id, lst, seeing, l",
        "id, ra, dec, distance(ra, dec, 30, 1) AS apart, pmra * 4.74 / parallax AS speed",
    ],
)
def test_a_csv_that_nobody_could_misread_has_no_comment(store, tmp_path, columns):
    units = {"l": "deg", "b": "deg", "parallax": "mas", "ra_error": "mas", "pmra": "mas/yr"}
    units |= {"lst": "h", "seeing": "arcsec"}
    tables = {"t": Table(row(**dict.fromkeys(units, 1.5)), units=units)}
    store.sql(f"SELECT {columns} FROM t", tables=tables).write(path := tmp_path / "a.csv")
    assert path.read_text().startswith("id,")


def test_a_condition_can_leave_out_a_row_whose_error_would_be_refused(store):
    table = {"id": [1, 2, 3], "ra": [30.0] * 3, "dec": [0.0] * 3, "err": [None, -9.0, 2.0]}
    options = {"sigma": 3, "error": "err", "right_error": 1e-3}
    assert partners(store.match(table, STARS, where="err > 0", **options), "left_id") == [3, 3]
    with pytest.raises(InvalidInput, match="leave the row out"):
        store.match(table, STARS, where="err < 5", **options).count()


def within(sky, table, limit):
    """The stars within a limit, which a condition and a statement must agree on."""
    apart = "separation_arcsec(s.ra, s.dec, t.ra, t.dec)"
    text = f"SELECT s.id FROM s JOIN t ON {apart} < {limit}"
    found = partners(sky.sql(text, tables={"s": STARS, "t": table}), "id")
    assert partners(sky.match(table, STARS, 200, where=f"sep_arcsec < {limit}")) == found
    return found


def test_a_name_or_a_remark_stops_a_limit_on_a_separation(store):
    remarked = Table(row(err=2000.0), meta={"comments": ["errors in mas"]})
    for table, name in (remarked, "err"), (row(err_mas=2000.0), "err_mas"):
        with pytest.raises(InvalidInput, match="arcseconds are wanted"):
            within(store, table, f"3 * {name}")
        with pytest.raises(InvalidInput, match="convert it"):
            store.match(table, STARS, 200, where=f"sep_arcsec / {name} < 3").count()
        assert within(store, table, f"3 * {name} / 1000") == [1, 2]
    assert within(store, remarked, "3 * (1 * err)") == [1, 2, 3, 4]


def test_a_constant_may_convert_a_unit_already(store):
    assert within(store, declared("arcmin", d25=0.2), "30 * d25") == [1, 2]
    with pytest.raises(InvalidInput, match=r"if it does, say so with 'plx / 1000.0 \* 1000.0'"):
        within(store, declared("mas", plx=0.12), "50 * plx")
    assert within(store, declared("mas", plx=0.12), "50 * plx / 1000.0 * 1000.0") == [1, 2]
