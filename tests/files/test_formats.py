"""We read the files of astropy and STILTS, they read ours, and nothing is lost on the way."""

import gzip

import astropy.units as u
import numpy as np
import pyarrow as pa
import pytest
from astropy.io import fits, votable
from astropy.table import Table

from skyweave import InvalidInput
from tests.files.samples import (
    DESCRIPTION,
    STARS,
    metadata_of,
    stars_in_astropy,
    stilts,
    values_of,
)

POSITIONS = {"id": [1, 2, 3], "ra": [1.0, 2.0, 3.0], "dec": [0.0, 0.0, 0.0]}
OURS = ["a.fits", "a.vot", "a.ecsv"]


def assert_same(table, stars=STARS, description=DESCRIPTION):
    assert table.to_pydict() == stars.to_pydict()
    assert table.schema.types == stars.schema.types
    motion = metadata_of(table, "motion")
    assert u.Unit(motion["unit"]) == u.mas / u.yr
    assert (motion["ucd"], motion["description"]) == ("pos.pm", description)


def read_by_astropy(path):
    if ".vot" in path.name:
        return votable.parse_single_table(path, verify="exception").to_table()
    if ".fits" in path.name:
        with fits.open(path) as parts:
            parts.verify("exception")
    return Table.read(path, format="ascii.ecsv" if ".ecsv" in path.name else "fits")


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("a.fits", {}),
        ("a.fits.gz", {}),
        ("a.ecsv", {}),
        ("a.csv", {"format": "ascii.ecsv", "delimiter": ","}),
        ("a.vot", {"format": "votable", "tabledata_format": "tabledata"}),
        ("a.xml", {"format": "votable", "tabledata_format": "binary2"}),
    ],
)
def test_what_astropy_writes_is_read(load, tmp_path, name, options):
    # In a VOTable it gives an array's lengths in an order that it does not read back itself.
    stars = STARS.drop_columns(["stamp"] if "tabledata_format" in options else [])
    stars_in_astropy()[stars.column_names].write(tmp_path / name, **options)
    assert_same(load(tmp_path / name).to_arrow(), stars)


@pytest.mark.parametrize("rows", [3, 0])
@pytest.mark.parametrize("name", OURS + [f"{name}.gz" for name in OURS])
def test_what_we_write_is_read_by_astropy_and_by_us(load, tmp_path, name, rows):
    # It cannot read even its own ECSV if that has arrays of fixed size and no rows.
    stars = STARS[:rows].drop_columns(["bands", "stamp"] if "ecsv" in name and not rows else [])
    assert load(stars).write(tmp_path / name) == rows
    table = read_by_astropy(tmp_path / name)
    assert values_of(table) == stars.to_pydict()
    assert (table["ra"].unit, table["motion"].unit) == (u.deg, u.mas / u.yr)
    assert_same(load(tmp_path / name).to_arrow(), stars)


@pytest.mark.parametrize(
    ("ours", "theirs", "output"),
    [
        ("a.fits", "b.vot", "votable(format=TABLEDATA)"),
        ("a.ecsv", "b.vot", "votable(format=BINARY)"),
        ("a.fits.gz", "b.vot", "votable(format=BINARY2)"),
        ("a.vot", "b.fits", "fits-var"),
        ("a.vot", "b.ecsv", "ecsv"),
    ],
)
def test_stilts_reads_ours_and_we_read_its(load, tmp_path, ours, theirs, output):
    load(STARS).write(tmp_path / ours)
    stilts("tcopy", tmp_path / ours, tmp_path / theirs, f"ofmt={output}")
    # It cuts a description down to one card of FITS.
    description = DESCRIPTION[:67] if theirs == "b.fits" else DESCRIPTION
    assert_same(load(tmp_path / theirs).to_arrow(), description=description)


def test_votlint_finds_no_fault_with_a_votable_or_an_empty_one(load, tmp_path):
    for rows in (3, 0):
        load(STARS[:rows]).write(tmp_path / "a.vot")
        assert stilts("votlint", tmp_path / "a.vot") == ""


def test_scaled_unsigned_and_rarer_fits_columns_are_read_after_an_image(load, tmp_path):
    given = {name: ("K" if name == "id" else "D", POSITIONS[name], {}) for name in POSITIONS} | {
        "u16": ("I", np.array([0, 2**15, 2**16 - 1], "u2"), {"bzero": 2**15}),
        "u32": ("J", np.array([0, 2**31, 2**32 - 1], "u4"), {"bzero": 2**31}),
        "u64": ("K", np.array([0, 2**63, 2**64 - 1], "u8"), {"bzero": 2**63}),
        "i8": ("B", [0, 127, 255], {}),
        "scaled": ("I", [-2, 99, 3], {"null": 99}),
        "bits": ("9X", np.eye(3, 9, 6, bool), {}),
        "complex": ("C", [1 + 2j, 0, 3j], {}),
        "names": ("6A", [["a", "bcd"], ["e", "f"], ["gh", "i"]], {"dim": "(3,2)"}),
    }
    columns = [fits.Column(name, of, array=at, **more) for name, (of, at, more) in given.items()]
    path = tmp_path / "a.fit"
    image = fits.PrimaryHDU(np.ones((50, 30)))
    fits.HDUList([image, fits.BinTableHDU.from_columns(columns)]).writeto(path)
    with fits.open(path, "update") as parts:
        parts[1].header.update(TZERO7=-128, TSCAL8=0.5, TZERO8=10.0)
    assert load(path).to_arrow().to_pydict() == POSITIONS | {
        "u16": [0, 2**15, 2**16 - 1],
        "u32": [0, 2**31, 2**32 - 1],
        "u64": [0, 2**63, 2**64 - 1],
        "i8": [-128, -1, 127],
        "scaled": [9.0, None, 11.5],
        "bits": np.eye(3, 9, 6, bool).tolist(),
        "complex": [[1.0, 2.0], [0.0, 0.0], [0.0, 3.0]],
        "names": [["a", "bcd"], ["e", "f"], ["gh", "i"]],
    }


def test_what_astropy_masks_in_an_unsigned_fits_column_is_null(load, tmp_path):
    masked = {of: np.ma.array([1, 2, 3], of, mask=[0, 1, 0]) for of in ("u1", "u2", "u4", "u8")}
    Table(POSITIONS | masked).write(tmp_path / "a.fits")
    expected = POSITIONS | {of: [1, None, 3] for of in masked}
    assert load(tmp_path / "a.fits").to_arrow().to_pydict() == expected


@pytest.mark.parametrize("names", [["a", None, "π Men"], [["a"], None, ["b", "Å"]]])
def test_text_outside_ascii_is_refused_by_fits_and_kept_by_a_votable(load, tmp_path, names):
    stars = load(pa.table(POSITIONS | {"star": names}))
    with pytest.raises(InvalidInput, match=r"only in ASCII, and `star` has .*[πÅ].*VOTable"):
        stars.write(tmp_path / "a.fits")
    assert not list(tmp_path.iterdir())
    stars.write(tmp_path / "a.vot")
    assert not read_by_astropy(tmp_path / "a.vot")["star"][2].isascii()
    sign = ord(names[2][-1][0] if isinstance(names[2], list) else names[2][0])
    kept = f"cmd=select 'star.indexOf({sign}) >= 0'"
    assert "rows: 1" in stilts("tpipe", tmp_path / "a.vot", kept, "omode=count")


@pytest.mark.parametrize("name", OURS)
def test_the_extremes_of_each_integer_are_kept_apart_from_null(load, tmp_path, name):
    columns = {"star": pa.array(["pi Men" if ".fits" in name else "π Men", None, "b"])}
    for kind in ("int8", "uint8", "int16", "uint16", "int32", "uint32"):
        low, high = np.iinfo(kind).min, np.iinfo(kind).max
        columns[kind] = pa.array([low, 1, high], kind)
        columns[f"{kind}_or_null"] = pa.array([low, None, high], kind)
    columns["uint64"] = pa.array([0, 1, 2**63 - 1 if name == "a.vot" else 2**64 - 1], "uint64")
    columns["uint64_or_null"] = pa.array([0, None, 2**63 - 1], "uint64")
    table = pa.table(POSITIONS | columns)
    load(table).write(tmp_path / name)
    assert values_of(read_by_astropy(tmp_path / name)) == table.to_pydict()
    assert load(tmp_path / name).to_arrow().to_pydict() == table.to_pydict()


@pytest.mark.parametrize("name", OURS)
def test_null_flags_and_null_elements_are_kept(load, tmp_path, name):
    columns = {
        "flag": [True, None, False],
        "counts": [[1, None], [2], [None, 0]],
        "pair": pa.array([[1.0, None], [2.0, 3.0], [None, None]], pa.list_(pa.float64(), 2)),
    }
    table = pa.table(POSITIONS | columns)
    load(table).write(tmp_path / name)
    assert load(tmp_path / name).to_arrow().to_pydict() == table.to_pydict()


def test_a_file_as_the_gaia_archive_gives_them_is_read(load, tmp_path):
    text = """# %ECSV 1.0
# ---
# delimiter: ','
# datatype:
# -
#   name: source_id
#   datatype: int64
#   meta:
#     ucd: meta.id
# - {name: ra, unit: &degrees deg, datatype: float64}
# - {name: dec, unit: *degrees, datatype: float64}
# - {name: transits, datatype: int16}
# - {name: variable, datatype: bool}
# - {name: flux, datatype: string, subtype: 'float32[null]'}
source_id,ra,dec,transits,variable,flux
4295806720,44.9,0.005,null,"False","[1.5,null]"
34361129088,45.0,0.019,12,null,null
"""
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(text.encode()))
    table = load(tmp_path / "a.csv.gz").to_arrow()
    assert table.select(["transits", "variable", "flux"]).to_pydict() == {
        "transits": [None, 12],
        "variable": [False, None],
        "flux": [[1.5, None], None],
    }
    assert metadata_of(table, "source_id") == {"ucd": "meta.id"}
