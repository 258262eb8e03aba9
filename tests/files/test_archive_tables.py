"""The tables that archives and tools hand out are read as astropy reads them."""

import gzip
from pathlib import Path

import astropy.io.ascii
import numpy as np
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, Table

import skyweave
from skyweave import InvalidInput

SAMPLES = Path(astropy.io.ascii.__file__).parent / "tests" / "data"
STARS = {"ra": [150.25, 30.5, 300.0], "dec": [20.5, -0.25, 5.0]}
IPAC = """\\EQUINOX = 'J2000'
|ra     |dec    |name |
|double |double |char |
 150.25  20.5    π Men
 30.5    -0.25   null
"""


def values(table):
    return {name: table[name].tolist() for name in table.colnames}


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    ("name", "options"),
    [
        *[(name, {"format": "cds"}) for name in ("cds.dat", "cds2.dat", "cds_mrt_dashes.txt")],
        *[(f"sextractor{number}.dat", {"format": "sextractor"}) for number in ("", 2, 3)],
        *[
            (f"{folder}/{name}", {"format": "cds", "readme": str(SAMPLES / folder / "ReadMe")})
            for folder, name in [
                ("vizier", "table1.dat"),
                ("cds/null", "table.dat"),
                ("cds/multi", "lp944-20.dat"),
                ("cds/glob", "lmxbrefs.dat"),
                ("cds/description", "table.dat"),
            ]
        ],
    ],
)
def test_the_samples_of_astropy_have_the_values_that_it_reads(select, tmp_path, name, options):
    expected = astropy.io.ascii.read(str(path := SAMPLES / name), **options)
    if name == "cds/multi/lp944-20.dat":
        # astropy has cut this sample short, and left the whole table's count in its ReadMe.
        (tmp_path / "ReadMe").write_text(
            path.with_name("ReadMe").read_text().replace("14390", "18")
        )
        (path := tmp_path / path.name).write_bytes((SAMPLES / name).read_bytes())
    assert select(path).to_arrow().to_pydict() == values(expected)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("form", ["ipac", "mrt", "basic", "commented_header", "tab"])
def test_a_long_table_that_astropy_wrote_keeps_its_values(select, tmp_path, form):
    ids = np.arange(5000)
    table = Table({"id": ids + 2**60, "ra": ids / 16, "dec": -ids / 64, "note": ["x" * 500] * 5000})
    table["mag"] = MaskedColumn(ids / 4, mask=ids % 3 == 0)
    table.write(tmp_path / "a.txt", format=f"ascii.{form}")
    assert select(tmp_path / "a.txt").to_arrow().sort_by("id").to_pydict() == values(table)


def test_an_ipac_table_is_cut_by_characters_and_refused_where_it_is_unsound(read, tmp_path):
    assert read("a.tbl", IPAC.replace("\n", "\r\n"))["name"].to_pylist() == ["π Men", None]
    for text, flaw in [
        (IPAC.replace("    -0.25", "   -0.25 "), "line 5 .* under a bar"),
        (IPAC.replace("20.5", "2o.5"), "line 4 .* `2o.5` in `dec`"),
        (IPAC[:-9], "ends inside a line"),
    ]:
        with pytest.raises(InvalidInput, match=flaw):
            read("a.tbl", text)
    read("a.tbl", IPAC.replace("J2000", "B1950"))
    with pytest.raises(InvalidInput, match="B1950"):
        skyweave.match(tmp_path / "a.tbl", STARS, 1)


def test_rows_above_a_rule_are_not_taken_for_notes(read):
    with pytest.raises(InvalidInput, match="dashes below some of its rows"):
        read("a.txt", (SAMPLES / "cds.dat").read_text() + "-" * 80 + "\n")


def test_units_under_a_commented_header_must_be_confirmed(tmp_path):
    np.savetxt(tmp_path / "a.dat", np.radians([*STARS.values()]).T, header="ra dec\nrad rad")
    with pytest.raises(skyweave.InvalidInput, match="set unit to 'rad'"):
        len(skyweave.match(tmp_path / "a.dat", STARS, 1))
    assert len(skyweave.match(tmp_path / "a.dat", STARS, 1, unit="rad")) == 3


def test_one_column_of_names_with_spaces_is_not_split(read):
    assert read("a.csv", "star name\nHD 1\nHD 2\n").to_pydict() == {"star name": ["HD 1", "HD 2"]}


def test_an_ascii_table_of_fits_has_its_nulls_and_its_scaling(select, tmp_path):
    columns = [fits.Column(name, "D20.10", array=STARS[name]) for name in STARS]
    table = fits.TableHDU.from_columns([*columns, fits.Column("n", "I4", array=[1, -99, 3])])
    table.writeto(path := tmp_path / "a.fits")
    for key, value in [("TNULL3", "-99"), ("TSCAL3", 0.5)]:
        cards = fits.Card(key, value).image + "END".ljust(80)
        head, _, tail = path.read_bytes().rpartition(b"END".ljust(160))
        path.write_bytes(head + cards.encode() + tail)
    assert select(path).to_arrow().to_pydict() == STARS | {"n": [0.5, None, 1.5]}


def test_every_ccd_of_an_ldac_catalog_is_read(tmp_path):
    cards = [fits.Column("Field Header Card", "160A", dim="(80,2)", array=[["SIMPLE", "END"]])]
    tables = [fits.PrimaryHDU()]
    for ra, dec in zip(*STARS.values(), strict=True):
        tables += [fits.BinTableHDU.from_columns(cards, name="LDAC_IMHEAD")]
        tables += [
            fits.BinTableHDU(Table({"X_WORLD": [ra], "Y_WORLD": [dec]}), name="LDAC_OBJECTS")
        ]
    fits.HDUList(tables).writeto(tmp_path / "a.cat")
    assert len(skyweave.match(tmp_path, STARS, 1)) == 3


@pytest.mark.parametrize("name", ["result", "a.txt", "a.csv", "a.dat.gz"])
@pytest.mark.parametrize("form", ["fits", "votable", "ascii.ecsv", "ascii.ipac", "parquet"])
def test_the_contents_tell_the_format(select, tmp_path, name, form):
    Table(STARS).write(tmp_path / "plain", format=form)
    for pack in [bytes] if form == "parquet" else [bytes, gzip.compress]:
        (tmp_path / name).write_bytes(pack((tmp_path / "plain").read_bytes()))
        assert select(tmp_path / name).to_arrow().to_pydict() == STARS


@pytest.mark.parametrize("is_old", [False, True])
def test_a_moc_is_read_from_its_fits_file(tmp_path, is_old):
    import mocpy

    moc = mocpy.MOC.from_string("0/3 3/10-12 12/200 29/1")
    moc.save(str(tmp_path / "moc.fits"), format="fits", pre_v2=is_old)
    ranges = skyweave.MOC(tmp_path / "moc.fits").__getstate__()[1]
    assert mocpy.MOC.from_depth29_ranges(29, np.array(sorted(ranges), dtype="u8")) == moc
    Table(STARS).write(tmp_path / "stars.fits")
    with pytest.raises(InvalidInput, match="not a MOC"):
        skyweave.MOC(str(tmp_path / "stars.fits"))
