"""Each file of a folder, and each batch of a catalog, means what it would mean alone."""

import astropy.units as u
import pyarrow as pa
import pytest
from astropy.io import fits
from astropy.table import Table

import skyweave
from skyweave import InvalidInput

MAS = 1 / 3.6e6


@pytest.fixture
def store(tmp_path_factory):
    with skyweave.open(tmp_path_factory.mktemp("store")) as sky:
        yield sky


def star(number, epoch=None, **more):
    columns = {"id": [number], "ra": [10.0 * number], "dec": [0.0], "pmra": [0.0], "pmdec": [200.0]}
    return Table(columns | more, meta={"EPOCH": epoch} if epoch else {})


def seen_in_2026(*epochs):
    numbered = list(enumerate(epochs, 1))
    return {
        "ra": [10.0 * number for number, _ in numbered],
        "dec": [(2026 - epoch) * 200 * MAS for _, epoch in numbered],
    }


@pytest.mark.parametrize("options", [{}, {"null": -999}, {"pm": ("pmra", "pmdec")}])
@pytest.mark.parametrize("is_one_file", [False, True])
def test_each_file_keeps_its_own_epoch(store, tmp_path, is_one_file, options):
    tables = [star(1, 2016.0), star(2, 1991.25)]
    if is_one_file:
        extensions = map(fits.table_to_hdu, tables)
        fits.HDUList([fits.PrimaryHDU(), *extensions]).writeto(tmp_path / "both.fits")
    else:
        for number, table in enumerate(tables):
            table.write(tmp_path / f"{number}.fits")
    seen = seen_in_2026(2016, 1991.25)
    assert store.match(tmp_path, seen, 0.01, at_epoch=2026, **options).count() == 2
    store.ingest("stars", star(3, 2010.0), **options)
    store.ingest("stars", tmp_path, **options)
    stored = store.search("stars").to_arrow().sort_by("id")
    assert stored["epoch_jyear"].to_pylist() == [2016, 1991.25, 2010]


@pytest.mark.parametrize("epochs", [(2016.0, None), (None, 2016.0)])
def test_a_file_that_declares_no_epoch_is_not_lent_one(store, tmp_path, epochs):
    for number, epoch in enumerate(epochs, 1):
        star(number, epoch).write(tmp_path / f"{number}.fits")
    seen = seen_in_2026(2016, 2016)
    with pytest.raises(InvalidInput, match="declare their epoch and this one does not"):
        store.match(tmp_path, seen, 1, at_epoch=2026).count()
    assert store.match(tmp_path, seen, 1, at_epoch=2026, epoch=2016).count() == 2
    assert store.match(tmp_path, seen, 3).count() == 2


def test_files_without_motions_gain_no_column_for_their_epochs(load, tmp_path):
    for number, epoch in (1, 2016.0), (2, 2017.0):
        star(number, epoch)["id", "ra", "dec"].write(tmp_path / f"{number}.fits")
    assert load(tmp_path).schema.names == ["id", "ra", "dec"]


@pytest.mark.parametrize("odd", [0, 1])
@pytest.mark.parametrize(
    ("labels", "refusal"),
    [
        ({"description": "Right ascension (B1950)"}, "equinox 1950"),
        ({"meta": {"ucd": "pos.galactic.lon"}}, "galactic"),
        ({"description": "RA in hours", "unit": None}, "no unit"),
    ],
)
def test_any_file_may_show_that_its_positions_are_not_icrs_degrees(
    load, tmp_path, labels, refusal, odd
):
    for number in 0, 1:
        table = star(number)
        table["ra"].unit, table["ra"].description = "deg", "Right ascension (J2000)"
        for key, label in labels.items() if number == odd else ():
            setattr(table["ra"], key, label)
        table.write(tmp_path / f"{number}.vot", format="votable")
    with pytest.raises(InvalidInput, match=refusal):
        load(tmp_path)


@pytest.mark.parametrize("order", [1, -1])
def test_motions_without_a_unit_are_not_lent_another(store, tmp_path, order):
    bare = star(1, ref_epoch=[2016.0])
    other = star(2, ref_epoch=[2016.0], pmdec=[0.2] * u.arcsec / u.yr)
    first, second = [bare, other][::order]
    first.write(tmp_path / "a.fits"), second.write(tmp_path / "b.fits")
    with pytest.raises(InvalidInput, match=r"`pmdec` is arcsec.* but has no unit"):
        store.match(tmp_path, seen_in_2026(2016), 1, at_epoch=2026).count()
    store.ingest("stars", first)
    with pytest.raises(InvalidInput, match=r"'pmdec' has (a unit in only some|no unit)"):
        store.ingest("stars", second)
    assert store.search("stars").count() == 1


def test_a_later_batch_may_name_a_column_with_its_unit(sky, name):
    sky.ingest(name, star(1, sigma=[30.0] * u.mas), error="sigma")
    with pytest.raises(InvalidInput, match="name it as 'sigma:mas' in error"):
        sky.ingest(name, star(2, sigma=[30.0]))
    sky.ingest(name, star(2, sigma=[30.0]), error="sigma:mas")
    seen = {"ra": [10.0, 20.0], "dec": [100 * MAS] * 2}
    found = sky.match(seen, name, sigma=3, error=0.04).to_arrow()
    assert found["sep_sigma"].to_pylist() == pytest.approx([2, 2])


@pytest.mark.parametrize("form", ["file", "pandas", "dict"])
def test_gaias_errors_need_their_unit(store, tmp_path, form):
    gaia = {"source_id": [1], "ra": [10.0], "dec": [0.0], "ra_error": [30.0], "dec_error": [30.0]}
    Table(gaia).write(tmp_path / "gaia.csv")
    gaia = {"file": tmp_path / "gaia.csv", "pandas": Table(gaia).to_pandas(), "dict": gaia}[form]

    def sigmas(unit):
        errors = (f"ra_error{unit}", f"dec_error{unit}")
        seen = {"ra": [10.0], "dec": [100 * MAS]}
        found = store.match(seen, gaia, sigma=3, error=0.04, right_error=errors)
        return found.to_arrow()["sep_sigma"].to_pylist()

    with pytest.raises(InvalidInput, match="'ra_error:mas' or 'ra_error:arcsec'"):
        sigmas("")
    with pytest.raises(InvalidInput, match="'ra_error:mas'"):
        store.ingest("gaia", gaia, error="ra_error")
    assert sigmas(":mas") == pytest.approx([2])
    assert sigmas(":arcsec") == pytest.approx([0.1 / 30], rel=1e-3)


def moving(path, *motions):
    rows = (f"{n},{10 * n}.0,0.0,0,{motion},2016\n" for n, motion in enumerate(motions, 1))
    path.write_text("id,ra,dec,pmra,pmdec,ref_epoch\n" + "".join(rows))
    return path


@pytest.mark.parametrize("motions", [("+200", "12", "-7"), ("200", "012", "007")])
def test_motions_are_numbers_however_they_are_padded(store, tmp_path, motions):
    path = moving(tmp_path / "a.csv", *motions)
    assert store.match(path, seen_in_2026(2016), 0.01, at_epoch=2026).count() == 1


@pytest.mark.parametrize("motions", [("200", "12", "n.d."), ("200", "n.d.", "n.d.")])
def test_motions_with_words_among_them_are_not_ignored(store, tmp_path, motions):
    path, other = moving(tmp_path / "a.csv", *motions), star(1, 2016.0)
    with pytest.raises(InvalidInput, match="'pmdec' is named as a proper motion"):
        store.match(path, other, 1, at_epoch=2026).count()
    assert store.match(path, other, 1, at_epoch=2026, null="n.d.").count() == 1
    assert store.match(path, other, 1).count() == 1


@pytest.mark.parametrize(
    ("angle", "speed"),
    [("Angle[mas]", "Angular Velocity[mas/year]"), ("milliarcseconds", "milliarcsec/year")],
)
def test_motions_and_errors_may_have_their_units_spelt_out(store, angle, speed):
    stars = star(1, 2016.0, sigma=[30.0])
    said = {"pm": ("pmra", f"pmdec:{speed}"), "error": f"sigma:{angle}", "right_error": 0.04}
    found = store.match(stars, seen_in_2026(2015.5), sigma=3, at_epoch=2026, **said).to_arrow()
    assert found["sep_sigma"].to_pylist() == pytest.approx([2])


def test_a_later_file_keeps_its_words_in_a_catalogs_column_of_text(sky, name, tmp_path):
    for night, flags in enumerate([["A", "-", "NA"], ["1", "-", "NA"]]):
        rows = "".join(f"{3 * night + row},100,20,{flag}\n" for row, flag in enumerate(flags))
        (path := tmp_path / f"{night}.csv").write_text("id,ra,dec,flag\n" + rows)
        sky.ingest(name, path)
    stored = sky.search(name).to_arrow().sort_by("id")["flag"].to_pylist()
    assert stored == ["A", "-", "NA", "1", "-", "NA"]


def test_declared_words_do_not_repeat_a_batch_of_nulls(sky, name):
    rows = {"id": [1, 2], "ra": [1.0, 2.0], "dec": [1.0, 2.0]}
    sky.ingest(name, rows | {"flag": pa.nulls(2, pa.float64())}, key="visit")
    with pytest.raises(skyweave.Conflict):
        sky.ingest(name, rows | {"flag": ["NA", "-"]}, key="visit")
    later = rows | {"flag": pa.nulls(2, pa.string())}
    assert sky.ingest(name, later, key="later") == sky.ingest(name, later, key="later")


@pytest.mark.parametrize("name", ["a.parquet", "a.fits", "a.vot", "a.ecsv", "hats"])
def test_an_export_means_what_its_catalog_does(store, tmp_path, name):
    rows = {"id": [1], "ra": [50.0], "dec": [5.0], "n": [7], "x": [10.0], "y": [0.0]}
    said = {"id": "n", "ra": "x", "dec": "y", "pm": ("east", "north"), "epoch": 2000}
    store.ingest("stars", rows | {"east": [0.0], "north": [200.0]}, **said)
    store.export("stars", tmp_path / name)
    store.ingest("again", tmp_path / name)
    for stars in "stars", tmp_path / name, "again":
        found = store.match(stars, seen_in_2026(2000), 0.01, at_epoch=2026).to_arrow()
        assert found["left_id"].to_pylist() == [7]
    assert not store.search("again").schema.field("x").metadata


@pytest.mark.parametrize("options", [{}, {"unit": "deg", "null": -999, "skip_invalid": True}])
def test_a_later_folder_without_motions_keeps_its_epochs(sky, name, tmp_path, options):
    sky.ingest(name, star(3, 2010.0))
    for number, epoch in (1, 2016.0), (2, 2017.0):
        star(number, epoch)["id", "ra", "dec"].write(tmp_path / f"{number}.fits")
    first, again = (sky.ingest(name, tmp_path, evolve=True, key="k", **options) for _ in range(2))
    assert first == again
    stored = sky.search(name).to_arrow().sort_by("id")
    assert stored["epoch_jyear"].to_pylist() == [2016, 2017, 2010]


def test_a_date_in_a_description_is_no_equinox(load):
    (table := star(1))["ra"].description = "Right ascension, from plates taken 1950-1958"
    assert load(table).count() == 1


def test_the_marks_of_an_export_do_not_outlive_a_statement(store, tmp_path):
    store.ingest("stars", {"id": [1], "x": [10.0], "y": [0.0]}, ra="x", dec="y")
    store.export("stars", path := tmp_path / "a.parquet")
    moved = store.sql("SELECT *, x + 1 AS ra, y + 0 AS dec FROM t", tables={"t": path})
    assert store.match(moved.to_arrow(), {"ra": [11.0], "dec": [0.0]}, 1).count() == 1


def test_the_hats_export_of_an_empty_catalog_is_read_again(store, load, tmp_path):
    store.ingest("stars", star(1), key="only")
    store.retract("stars", "only")
    store.export("stars", tmp_path / "hats")
    assert load(tmp_path / "hats").to_arrow() == store.search("stars").to_arrow()
