"""No table of a FITS file is dropped if it may hold sources, and astropy reads what is written."""

import gzip

import numpy as np
import pyarrow as pa
import pytest
from astropy.io import fits
from astropy.table import MaskedColumn, Table

import skyweave
from skyweave import InvalidInput


def chip(number, **more):
    """The three sources of one CCD. Its names are as long as its number makes them."""
    ids = np.arange(3) + 3 * number
    columns = {"id": ids, "ra": ids * 1.0, "dec": ids * 0.0, "name": ["x" * (number + 1)] * 3}
    return fits.table_to_hdu(Table(columns | more))


def write(path, *extensions):
    fits.HDUList([fits.PrimaryHDU(), *extensions]).writeto(path, checksum=True)
    return path


@pytest.mark.parametrize("name", ["a.fits", "a.fits.gz"])
def test_tables_with_the_same_columns_are_read_as_one(load, bucket, tmp_path, name):
    exposures = fits.table_to_hdu(Table({"exposure": [1, 2]}))
    pixels = np.zeros((9, 9), "i2")
    others = [fits.ImageHDU(pixels), exposures, fits.CompImageHDU(pixels)]
    path = write(tmp_path / name, chip(0), *others, chip(1), chip(2))
    bucket.upload_file(path, name)
    for place in [path, f"s3://vault/{name}"]:
        assert load(place).to_arrow()["id"].to_pylist() == list(range(9))


def test_a_bad_row_is_named_with_its_extension(load, tmp_path):
    with pytest.raises(InvalidInput, match=r"row 1 of .*a\.fits\[2\]"):
        load(write(tmp_path / "a.fits", chip(0), chip(1, dec=[0.0, 91.0, 0.0])))


def test_another_kind_of_table_that_may_hold_sources_is_refused(select, tmp_path):
    notes = fits.table_to_hdu(Table({"x": [1.0], "y": [2.0]}))
    as_text = fits.TableHDU.from_columns(
        [fits.Column(name, "E9.3", array=[1]) for name in ("ra", "dec")]
    )
    cases = [(chip(0), chip(1, flux=[1, 2, 3])), (notes, chip(0)), (chip(0), as_text)]
    for number, tables in enumerate(cases):
        with pytest.raises(InvalidInput, match=r"extensions 1 and 2.*set hdu"):
            select(write(tmp_path / f"{number}.fits", *tables))


def _in_degrees(*names):
    return fits.table_to_hdu(Table([[1.0], [2.0]], names=names, units=["deg", "deg"]))


def test_a_further_table_with_positions_under_other_names_is_not_passed_over(select, tmp_path):
    twins = fits.table_to_hdu(Table({"TARGET_RA": [1.0], "TARGET_DEC": [2.0]}))
    for number, table in enumerate([twins, _in_degrees("X_WORLD", "Y_WORLD")]):
        with pytest.raises(InvalidInput, match=r"extensions 1 and 2.*set hdu"):
            select(write(tmp_path / f"{number}.fits", chip(0), table))


def test_sources_with_unusual_names_may_be_followed_by_their_exposures(select, tmp_path):
    exposures = fits.table_to_hdu(Table({"exposure": [1, 2]}))
    path = write(tmp_path / "a.fits", _in_degrees("X_WORLD", "Y_WORLD"), exposures)
    assert select(path).to_arrow().to_pydict() == {"X_WORLD": [1], "Y_WORLD": [2]}


@pytest.mark.parametrize("pack", [bytes, gzip.compress])
def test_a_later_table_is_not_lost_to_a_damaged_header_or_a_cut_before_it(select, tmp_path, pack):
    whole = write(tmp_path / "whole.fits", chip(0), chip(1)).read_bytes()
    path = tmp_path / ("a.fits" if pack is bytes else "a.fits.gz")
    block = 2880
    first, second = whole[: 3 * block], whole[3 * block :]
    for damaged in [first + b"Y" + second[1:], first + bytes(block) + second[block:], first[:-100]]:
        path.write_bytes(pack(damaged))
        with pytest.raises(InvalidInput, match=r"truncated|is damaged"):
            select(path).to_arrow()
    for sound in [whole + bytes(3 * block), whole + b"\n"]:
        path.write_bytes(pack(sound))
        assert select(path).count() == 6


def test_a_file_that_is_cut_in_a_later_table_or_joined_to_another_is_refused(select, tmp_path):
    whole = (path := write(tmp_path / "a.fits", chip(0), chip(1))).read_bytes()
    block = 2880
    for changed in [whole[: 3 * block + 4], whole[: 3 * block + 800], whole[: 4 * block + 9]]:
        path.write_bytes(changed)
        with pytest.raises(InvalidInput, match="truncated"):
            select(path).to_arrow()
    path.write_bytes(whole * 2)
    with pytest.raises(InvalidInput, match="several FITS files"):
        select(path).to_arrow()


@pytest.mark.parametrize("kind", ["uint16", "uint32", "uint64"])
def test_the_null_of_an_unsigned_column_is_what_its_writer_meant(select, tmp_path, kind):
    half = int(np.iinfo(kind).max) // 2 + 1

    def write_with(filler):
        flags = MaskedColumn(np.array([1, 2, half], kind), mask=[0, 1, 0], fill_value=filler)
        Table({"flags": flags}).write(path := tmp_path / f"{filler}.fits")
        return path

    path = write_with(0)
    assert select(path).to_arrow()["flags"].to_pylist() == [1, None, half]
    # Any other program means the value that is stored, as the standard says.
    path.write_bytes(path.read_bytes().replace(b"array data type", b"8-bit bytes    "))
    assert select(path).to_arrow()["flags"].to_pylist() == [1, 0, None]
    with pytest.raises(InvalidInput, match="astropy and the FITS standard"):
        select(write_with(half - 1)).to_arrow()


@pytest.mark.parametrize("kind", ["uint8", "uint16", "uint32", "uint64", "int8"])
def test_astropy_reads_lists_of_any_kind_of_integer(select, tmp_path, kind):
    lists = [[1, min(int(np.iinfo(kind).max), 2**63 - 1)], [2]]
    select({"x": pa.array(lists, pa.list_(pa.type_for_alias(kind)))}).write(tmp_path / "a.fits")
    assert [row.tolist() for row in Table.read(tmp_path / "a.fits")["x"]] == lists


def test_astropy_reads_lists_of_integers_that_have_a_null(select, tmp_path):
    select({"x": [[2**53, None], [2]]}).write(path := tmp_path / "a.fits")
    assert np.array_equal(Table.read(path)["x"][0], [2**53, np.nan], equal_nan=True)
    assert select(path).to_arrow()["x"].to_pylist() == [[2**53, None], [2]]


def test_what_astropy_could_not_read_is_not_written(select, tmp_path):
    select({"x" * 68: [1]}).write(path := tmp_path / "a.fits")
    assert Table.read(path).colnames == ["x" * 68]
    huge = pa.array([[2**63]], pa.list_(pa.uint64()))
    for columns in [{"x" * 69: [1]}, {"x": [[2**53 + 1, None], [2]]}, {"x": huge}]:
        with pytest.raises(InvalidInput, match=r"shorter name|astropy could not read"):
            select(columns).write(path)


def test_a_file_with_fewer_extensions_than_it_declares_is_refused(select, tmp_path):
    primary, path = fits.PrimaryHDU(header=fits.Header({"NEXTEND": 2})), tmp_path / "a.fits"
    fits.HDUList([primary, chip(0), chip(1)]).writeto(path)
    assert select(path).count() == 6
    path.write_bytes(path.read_bytes()[: 3 * 2880])
    with pytest.raises(InvalidInput, match="NEXTEND says 2"):
        select(path).to_arrow()
    assert len(skyweave.match(path, {"ra": [0.0], "dec": [0.0]}, 1, hdu=1, keep="left")) == 3


def test_booleans_that_are_written_as_bytes_do_not_become_nulls(select, tmp_path):
    Table({"flag": [True, False, True, True]}).write(path := tmp_path / "a.fits")
    path.write_bytes(path.read_bytes().replace(b"TFTT", b"\1\0\1\1"))
    with pytest.raises(InvalidInput, match=r"`flag` of .* has 1 and 0 for T and F"):
        select(path).to_arrow()


@pytest.mark.parametrize(("kind", "form"), [(fits.BinTableHDU, "I"), (fits.TableHDU, "I6")])
@pytest.mark.parametrize(("zero", "null"), [(0, 99.99), (-99.9, 0.09)])
def test_a_null_is_found_in_a_scaled_column(tmp_path, kind, form, zero, null):
    path = tmp_path / "scaled.fits"
    kind.from_columns([fits.Column("mag", form, array=np.array([9998, 9999]))]).writeto(path)
    fits.setval(path, "TSCAL1", value=0.01, ext=1)
    fits.setval(path, "TZERO1", value=zero, ext=1)
    with skyweave.open(tmp_path / "store") as sky:
        found = sky.sql("SELECT mag FROM t", tables={"t": path}, null=null).to_arrow()
    assert found["mag"].to_pylist() == [9998 * 0.01 + zero, None]
