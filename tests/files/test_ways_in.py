"""A table has one meaning, whether it comes as a file, a folder, a pattern or an object."""

import uuid
from datetime import datetime, timedelta, timezone

import astropy.units as u
import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import SkyCoord, SphericalCosLatDifferential, SphericalRepresentation
from astropy.io import fits
from astropy.table import MaskedColumn, Table
from astropy.time import Time
from astropy.utils.masked import Masked

from skyweave import Cone, InvalidInput

ROWS = {
    "id": [2**53 + 1, 2**53 + 2, 2**53 + 3, 2**53 + 4],
    "ra": [30.0, 45.0, 150.0, 300.0],
    "dec": [-10.0, 5.0, 20.0, 45.0],
    "mag": [10.5, None, None, 21.0],
    "visits": [4, None, 6, 0],
    "note": ["nova", "a, b", None, "x"],
}
PLACES = {name: ROWS[name] for name in ("id", "ra", "dec")}


def in_astropy():
    """Its positions are in radians, and it has each of astropy's ways to leave a value out."""
    table = Table({"id": ROWS["id"]})
    table["ra"], table["dec"] = (np.radians(ROWS[axis]) * u.rad for axis in ("ra", "dec"))
    table["mag"] = MaskedColumn([10.5, 0, np.nan, 21.0], mask=[0, 1, 0, 0])
    table["visits"] = MaskedColumn([4, 5, 6, 0], mask=[0, 1, 0, 0])
    table["note"] = ["nova", "a, b", "", "x"]
    return table


def arrow_in_radians():
    table = pa.table(ROWS)
    for position, axis in [(1, "ra"), (2, "dec")]:
        field = table.field(axis).with_metadata({"unit": "rad"})
        table = table.set_column(position, field, pa.array(np.radians(ROWS[axis])))
    return table


def files_of(folder, ending):
    """The table as a file, as a folder of two files, and as patterns over that folder."""
    table = Table(in_astropy(), copy=True)
    if ending == "csv":
        table["ra"], table["dec"], table["mag"].mask[2] = ROWS["ra"], ROWS["dec"], True
    (folder / "parts/deep").mkdir(parents=True)
    for name, rows in {"whole": table, "parts/a": table[:2], "parts/deep/b": table[2:]}.items():
        rows.write(folder / f"{name}.{ending}", format="votable" if ending == "vot" else None)
    return [folder / name for name in (f"whole.{ending}", "parts", "parts/**", f"p*/**/*.{ending}")]


def assert_same(found, way=None):
    expected = ROWS | {axis: pytest.approx(ROWS[axis], abs=1e-12) for axis in ("ra", "dec")}
    assert found.to_arrow().to_pydict() == expected, way


@pytest.mark.parametrize("ending", ["parquet", "fits", "fits.gz", "ecsv", "vot", "csv"])
def test_each_format_gives_the_same_rows_as_a_file_a_folder_or_a_pattern(load, tmp_path, ending):
    for place in files_of(tmp_path, ending):
        assert_same(load(place), place)


def test_each_library_gives_the_same_rows(load, tmp_path):
    folder = files_of(tmp_path / "parquet", "parquet")[1]
    in_fits = files_of(tmp_path / "fits", "fits")[0]
    in_astropy().write(with_masks := tmp_path / "masks.fits", serialize_method="data_mask")
    in_degrees = in_astropy()
    in_degrees["ra"], in_degrees["dec"] = (ROWS[axis] * u.deg for axis in ("ra", "dec"))
    in_degrees.write(parquet := tmp_path / "degrees.parquet")
    frame = pd.DataFrame({name: pd.array(values) for name, values in ROWS.items()})
    arrow = pa.table(ROWS)
    masked = {
        name: np.ma.array([v or values[0] * 0 for v in values], mask=[v is None for v in values])
        for name, values in ROWS.items()
    }
    ways = {
        "astropy": in_astropy(),
        "astropy's reading of FITS": Table.read(in_fits),
        "the records of FITS": fits.getdata(in_fits),
        "those records with columns of masks": fits.getdata(with_masks),
        "pandas": frame,
        "pandas with an index": frame.set_index("id"),
        "Polars": pl.DataFrame(ROWS),
        "lazy Polars": pl.LazyFrame(ROWS),
        "NumPy": masked,
        "lists": ROWS,
        "Arrow": arrow,
        "Arrow with units": arrow_in_radians(),
        "a stream": arrow.to_reader(max_chunksize=1),
        "Arrow's reading of astropy's file": pq.read_table(parquet),
        "a stream of that": pq.read_table(parquet).to_reader(max_chunksize=3),
        "a dataset": ds.dataset(parquet),
        "a dataset with a filter": ds.dataset(parquet).filter(ds.field("id").is_valid()),
    }
    for way, table in ways.items():
        assert_same(load(table), way)
    # Only the first of its files has a column of masks.
    whole = ds.dataset(folder)
    for dataset in [whole, whole.filter(ds.field("id").is_valid())]:
        with pytest.raises(InvalidInput, match="pass the path of their folder"):
            load(dataset)


def test_a_nan_is_a_value_where_the_table_has_nulls_of_its_own(select, tmp_path):
    pq.write_table(arrow := pa.table({"x": [np.nan, None]}), tmp_path / "a.parquet")
    for table in [arrow, pl.from_arrow(arrow), tmp_path / "a.parquet"]:
        assert select(table, "isnan(x) AS x").to_arrow()["x"].to_pylist() == [True, None]


@pytest.mark.parametrize("name", [None, "a.parquet", "a.fits", "a.ecsv"])
def test_a_nan_inside_astropys_arrays_is_null(select, tmp_path, name):
    table = Table({"bands": [[1.0, np.nan], [np.nan, 2.0]]})
    if name is not None:
        table.write(table := tmp_path / name)
    assert select(table).to_arrow()["bands"].to_pylist() == [[1, None], [None, 2]]


def test_the_units_of_voparquet_are_read(load, tmp_path):
    table, path = in_astropy()[[*PLACES, "note"]], tmp_path / "a.parquet"
    units = {"id": "", "ra": "rad", "dec": "rad", "note": ""}
    metadata = {
        name: {"unit": unit, "ucd": "meta.id", "utype": "none"} for name, unit in units.items()
    }
    table.write(path, format="parquet.votable", metadata=metadata)
    found = load(path).to_arrow().to_pydict()
    assert (found["ra"], found["note"]) == (pytest.approx(ROWS["ra"]), ROWS["note"])
    with pytest.raises(InvalidInput, match="may have been converted"):
        load(pq.read_table(path))


def test_a_note_of_radians_is_not_applied_to_positions_that_may_have_been_converted(load, tmp_path):
    in_astropy()[:2].write(path := tmp_path / "a.parquet")
    converted = pq.read_table(path).set_column(1, "ra", [ROWS["ra"][:2]])
    for in_doubt in [converted, converted.to_reader(), pq.read_table(path)]:
        with pytest.raises(InvalidInput, match="may have been converted"):
            load(in_doubt)
    assert load(ds.dataset(path)).to_arrow()["ra"].to_pylist() == pytest.approx(ROWS["ra"][:2])


def test_an_index_that_arrow_keeps_as_a_range_is_refused_for_the_rows_may_have_moved(load):
    index = pd.RangeIndex(7, 15, 2, name="id")
    frame = pd.DataFrame({"ra": ROWS["ra"], "dec": ROWS["dec"]}, index=index)
    table = pa.Table.from_pandas(frame)
    for in_doubt in [table.take([3, 2, 1, 0]), table, table.slice(1), table.to_reader()]:
        with pytest.raises(InvalidInput, match=r"`id`.*reset_index"):
            load(in_doubt)
    for sound in [frame, pa.Table.from_pandas(frame.reset_index())]:
        assert load(sound).to_arrow()["id"].to_pylist() == [7, 9, 11, 13]


def test_the_objects_of_polars_are_stored_by_their_values(load):
    for values in (
        [[18.1, 18.3], [19.5], [], None],
        [None, "Vega", "a", "b"],
        [1.5, None, 2.0, 3.0],
    ):
        objects = pl.Series("x", values, dtype=pl.Object)
        for table in [pl.DataFrame(PLACES).insert_column(1, objects), PLACES | {"x": objects}]:
            assert load(table).to_arrow()["x"].to_pylist() == values
    with pytest.raises(InvalidInput, match="column 'x' cannot be stored"):
        load(pl.DataFrame(PLACES).with_columns(x=pl.Series([object()] * 4, dtype=pl.Object)))


def test_the_addresses_that_polars_makes_of_objects_are_refused_but_other_bytes_are_not(load):
    objects = pl.Series([None, "Vega" * len(ROWS), uuid.uuid4(), 2.5], dtype=pl.Object)
    frame = pl.DataFrame(PLACES).with_columns(x=objects)
    as_bytes = pa.table(PLACES).schema.append(pa.field("x", pa.binary()))
    for table in [
        frame.to_arrow(),
        frame.to_arrow().to_pandas(),
        PLACES | {"x": objects.to_arrow()},
        frame.to_arrow().to_reader(max_chunksize=1),
        pl.from_arrow(frame.to_arrow().cast(as_bytes)),
        ds.dataset(frame.to_arrow()),
        PLACES | {"x": objects.to_arrow().dictionary_encode()},
        PLACES | {"x": pa.StructArray.from_arrays([PLACES["ra"], objects.to_arrow()], ["a", "b"])},
        PLACES | {"x": pa.ListArray.from_arrays(range(5), objects.to_arrow())},
    ]:
        with pytest.raises(InvalidInput, match="column 'x' holds the addresses"):
            load(table)
    # The last two could be addresses. One leads nowhere, and the other to what is no object.
    zeros = np.zeros(9)
    words = [word.to_bytes(8, "little") for word in (8, 2**64 - 8, 2**55, zeros.ctypes.data)]
    honest = PLACES | {"x": pa.array(words, pa.binary(8))}
    for table in [honest, pa.table(honest).to_reader(max_chunksize=1)]:
        assert load(table).to_arrow()["x"].to_pylist() == words


@pytest.mark.parametrize("kind", ["S", "U"])
def test_numpys_text_is_not_cut_short_at_a_nul(select, kind):
    texts = np.array(["a\0b", "a\0c", "d"], kind)
    for table in [{"x": texts}, Table({"x": texts}), {"x": texts[None, ::2]}]:
        with pytest.raises(InvalidInput, match="goes on after a NUL"):
            select(table).to_arrow()
    hidden = {"x": np.ma.array(texts, mask=[1, 1, 0])}
    assert select(hidden).to_arrow()["x"].to_pylist() == [None, None, "d"]


def test_pandas_bytes_of_a_fixed_width_are_not_cut_short_at_a_nul(select):
    series = pd.Series(np.array([b"a\0b", b"a\0c", b"d"]))
    for table in [{"x": series}, {"x": series.array}, series.to_frame("x").astype("S3")]:
        with pytest.raises(InvalidInput, match="goes on after a NUL"):
            select(table).to_arrow()
    assert select(series[2:].to_frame("x").astype("S3")).to_arrow()["x"].to_pylist() == [b"d"]


def test_a_text_of_fits_ends_at_its_first_nul(select, tmp_path):
    Table({"x": ["a?b", "cde"]}).write(path := tmp_path / "a.fits")
    path.write_bytes(path.read_bytes().replace(b"a?b", b"a\0b"))
    for table in [path, fits.getdata(path)]:
        assert select(table).to_arrow()["x"].to_pylist() == ["a", "cde"]


@pytest.mark.parametrize("kind", [pl.Datetime("ns"), pl.Duration("ns"), pl.Time])
def test_a_series_of_polars_does_not_lose_its_nanoseconds(select, kind):
    fine, coarse = (pl.Series([ticks, None], dtype=kind) for ticks in (1001, 1000))
    for series in [fine, fine.implode(), fine.to_frame("t").to_struct()]:
        with pytest.raises(InvalidInput, match="nanoseconds would be lost"):
            select({"x": series}).to_arrow()
    assert select({"x": fine.to_arrow()}).to_arrow()["x"].cast("int64").to_pylist() == [1001, None]
    assert select({"x": coarse}).to_arrow()["x"].to_pylist() == coarse.to_list()


NOON = datetime(2021, 1, 1, 12)


@pytest.mark.parametrize("kind", [dict, pd.DataFrame])
@pytest.mark.parametrize(
    ("values", "words"),
    [
        ([NOON.date(), NOON], "both dates and times"),
        ([np.timedelta64(1, "10s")] * 2, "steps of several units"),
        ([NOON.time(), NOON.time().replace(tzinfo=timezone.utc)], "zone would be lost"),
        ([NOON, -99], "the number -99"),
        ([NOON, pd.Timestamp("2021-01-01 00:00:00.000000001")], "nanoseconds would be lost"),
    ],
)
def test_times_that_the_type_of_the_first_would_change_are_refused(load, kind, values, words):
    with pytest.raises(InvalidInput, match=words):
        load(kind(PLACES | {"x": pd.Series([*values, None, None], dtype=object)}))


def test_the_precision_of_pandas_times_is_not_taken_for_a_unit(load):
    frame = pd.DataFrame(PLACES | {"x": pd.to_datetime([NOON] * 4)})
    assert not load(frame).schema.field("x").metadata


SECONDS = [timedelta(seconds=each) for each in (10, 20, 30, 40)]


@pytest.mark.parametrize(
    ("column", "values"),
    [
        (np.array([1, 2, 3, 4], "timedelta64[10s]"), SECONDS),
        (list(np.array(SECONDS, "timedelta64[s]")), SECONDS),
        ([NOON.date()] * 3 + [None], [NOON.date()] * 3 + [None]),
        (
            np.ma.array(np.array([NOON, NOON, "NaT", NOON], "datetime64[s]"), mask=[1, 0, 0, 0]),
            [None, NOON, None, NOON],
        ),
        (np.array(list("abcd"), np.dtypes.StringDType()), list("abcd")),
        (np.array([1 + 2j] * 4, ">c8"), [[1, 2]] * 4),
        (np.ma.array([2j] * 4, mask=[1, 0, 0, 0]), [[None, None]] + [[0, 2]] * 3),
    ],
)
def test_the_rarer_types_of_numpy_keep_their_values(load, column, values):
    assert load(PLACES | {"x": column}).to_arrow()["x"].to_pylist() == values


def test_a_column_that_is_a_dict_or_a_set_is_refused(load):
    for table in [pd.DataFrame(PLACES).to_dict(), PLACES | {"id": {1, 2, 3, 4}}]:
        with pytest.raises(InvalidInput, match=r"column 'id' .* a list or an array"):
            load(table)


@pytest.mark.parametrize("options", [{}, {"write_page_index": True, "row_group_size": 1}])
@pytest.mark.parametrize("lengths", [(2, 2), (1, 4), (4, 1, 2), (4, 0), (0, 4)])
def test_parquet_files_that_are_joined_end_to_end_are_refused(select, tmp_path, lengths, options):
    path, joined = tmp_path / "a.parquet", b""
    for rows in lengths:
        pq.write_table(pa.table(ROWS)[:rows], path, **options)
        joined += path.read_bytes()
    path.write_bytes(joined)
    with pytest.raises(InvalidInput, match="several Parquet files in one"):
        select(path).to_arrow()


def test_parquet_files_that_are_joined_with_line_breaks_are_refused(select, tmp_path):
    pq.write_table(pa.table(ROWS), path := tmp_path / "a.parquet")
    path.write_bytes(b"\n".join([path.read_bytes()] * 2))
    with pytest.raises(InvalidInput, match="several Parquet files in one"):
        select(path).to_arrow()


@pytest.mark.parametrize("gap", [1000, 3 << 20])
def test_a_parquet_file_may_have_a_gap_before_its_footer(select, tmp_path, gap):
    table = pa.table({"x": ["PAR1PAR1"]})
    pq.write_table(table, path := tmp_path / "a.parquet", compression="none")
    whole = path.read_bytes()
    footer = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
    path.write_bytes(whole[:footer] + bytes(gap) + whole[footer:])
    assert select(path).to_arrow().to_pydict() == table.to_pydict()
    path.write_bytes(whole + path.read_bytes())
    with pytest.raises(InvalidInput, match="several Parquet files in one"):
        select(path).to_arrow()


def test_text_that_astropy_holds_as_objects_is_the_same_in_its_ecsv_file(select, tmp_path):
    texts = ["Gaia DR3 1", 'é"', "", None, "null", "1"]
    table = Table({"x": np.array(texts, object), "y": np.arange(len(texts))})
    table.write(path := tmp_path / "a.ecsv")
    for given in [path, table]:
        assert select(given, "x").to_arrow()["x"].to_pylist() == [text or None for text in texts]


@pytest.mark.parametrize("name", ["a.ecsv", "a.parquet"])
def test_a_description_may_end_in_a_dash(select, tmp_path, name):
    described = {"x": "sign + or -", "q -, r": "+ or -, or none"}
    Table({"x": [1], "q -, r": [2]}, descriptions=described).write(tmp_path / name)
    found = select(tmp_path / name).to_astropy()
    assert {column.name: column.description for column in found.itercols()} == described


@pytest.mark.parametrize("name", ["a.ecsv", "a.parquet", "a.fits"])
def test_a_hundred_coordinates_may_share_their_equinox(select, tmp_path, name):
    places = {f"c{n}": SkyCoord([n], [1], unit="deg", frame="fk5") for n in range(100)}
    Table(places).write(tmp_path / name)
    assert select(tmp_path / name).to_arrow()["c99_ra"].to_pylist() == pytest.approx([99])


@pytest.mark.parametrize("nan", [np.nan, np.float32("nan")])
def test_a_nan_among_such_objects_is_null(select, tmp_path, nan):
    (table := Table({"x": np.array(["a", nan, "NaN"], object)})).write(tmp_path / "a.ecsv")
    for given in [tmp_path / "a.ecsv", table]:
        assert select(given).to_arrow()["x"].to_pylist() == ["a", None, "NaN"]


@pytest.mark.parametrize("name", ["a.ecsv", "a.fits", "a.parquet"])
def test_two_coordinates_may_share_their_equinox(select, tmp_path, name):
    def read(frame):
        both = {key: SkyCoord([ra], [2.0], unit="deg", frame=frame) for key, ra in places.items()}
        Table(both).write(path := tmp_path / name, overwrite=True)
        assert b"equinox: *" in path.read_bytes(), "astropy wrote no alias"
        return select(path, "b_ra").to_arrow()["b_ra"].to_pylist()

    places = {"a": 1.0, "b": 3.0}
    assert read("fk5") == [
        pytest.approx(SkyCoord(3, 2, unit="deg", frame="fk5").icrs.ra.deg, 1e-12)
    ]
    with pytest.raises(InvalidInput, match="only astropy can convert"):
        read("fk4")


@pytest.mark.parametrize("frame", ["fk5", "galactic", "barycentricmeanecliptic"])
def test_an_unknown_distance_or_speed_does_not_spoil_the_rest_of_a_coordinate(select, frame):
    def stored(distances, speeds):
        across = SphericalCosLatDifferential(
            *[[2.0] * 3 * u.mas / u.yr] * 2, speeds * 1000 * u.m / u.s
        )
        place = SphericalRepresentation(*[[20.0, 30.0, 40.0] * u.deg] * 2, distances * u.pc)
        table = Table({"c": SkyCoord(place.with_differentials(across), frame=frame)})
        return select(table).to_arrow().to_pydict()

    known = stored([5.0] * 3, np.ones(3))
    unknown = stored([0, np.nan, 5], np.array([1, 1, np.nan]))
    masked = stored(Masked([5.0] * 3, [0, 1, 0]), Masked(np.ones(3), [0, 0, 1]))
    for name in ["ra", "dec", "pm_ra_cosdec", "pm_dec"]:
        assert unknown[name] == pytest.approx(known[name])
        assert masked[name] == pytest.approx(known[name])
    assert masked["distance"] == pytest.approx([5, None, 5])
    assert masked["radial_velocity"] == pytest.approx([1, 1, None])
    assert unknown["distance"] == pytest.approx([0, None, 5])
    assert unknown["radial_velocity"] == pytest.approx([1, 1, None])


def test_a_scanner_of_files_in_different_units_is_refused(load, select, tmp_path):
    (folder := tmp_path / "mixed").mkdir()
    for unit in ["deg", "rad"]:
        table = Table({"id": [1], "ra": [1.0], "dec": [1.0]}, units={"ra": unit, "dec": unit})
        table.write(folder / f"{unit}_a.parquet")
    whole = ds.dataset(folder)
    union = ds.dataset([ds.dataset(path, whole.schema) for path in whole.files])
    by_name = ds.dataset(folder, partitioning=ds.FilenamePartitioning(pa.schema({"unit": "utf8"})))
    last = ds.field("unit") == "rad"
    for mixed in [whole.scanner(), union, by_name.filter(last), by_name.scanner(filter=last)]:
        with pytest.raises(InvalidInput, match="pass the path of their folder"):
            load(mixed)
    Table({"id": [3], "mag": [1.0]}, units={"mag": "mag"}).write(folder / "wider.parquet")
    assert select(ds.dataset(folder).scanner(columns=["id"])).count() == 3


def test_radians_that_a_scanner_has_renamed_are_not_taken_for_degrees(load, tmp_path):
    def renamed(path):
        columns = {"id": ds.field("id"), "ra": ds.field("alpha"), "dec": ds.field("delta")}
        return ds.dataset(path).scanner(columns=columns)

    for unit in ["deg", "rad"]:
        table = Table({"id": [1], "alpha": [1.0], "delta": [1.0], "error": [2.0] * u.mas})
        table["alpha"].unit = table["delta"].unit = unit
        table.write(tmp_path / f"{unit}.parquet")
    in_radians = renamed(tmp_path / "rad.parquet")
    for in_doubt in [in_radians, in_radians.to_table(), in_radians.to_reader()]:
        with pytest.raises(InvalidInput, match="under a new name"):
            load(in_doubt)
    with pytest.raises(InvalidInput, match="different units"):
        load(renamed(tmp_path))
    assert load(renamed(tmp_path / "deg.parquet")).to_arrow()["ra"].to_pylist() == [1.0]


@pytest.mark.parametrize(
    ("noted", "cause"),
    [
        (MaskedColumn([-99.0], mask=[True]), "'x' has a mask"),
        (SkyCoord([1] * u.deg, [3] * u.deg, frame="fk4"), r"has a frame \(fk4\)"),
        ([1.0] * u.rad, "'x' is in radians or hours"),
    ],
    ids=["mask", "frame", "radians"],
)
def test_a_scanner_loses_no_note_whatever_it_calls_its_columns(load, tmp_path, noted, cause):
    Table({"id": [1], "ra": [5.0], "dec": [6.0], "x": noted}).write(tmp_path / "a.parquet")
    files = ds.dataset(tmp_path)
    every = {name: ds.field(name) for name in files.schema.names}
    plain, value = {name: every[name] for name in PLACES}, every[files.schema.names[3]]
    for columns in [
        plain | {"new": value},
        plain | {"ra": value},
        every | {"ra": value},
        every | {"new": value + 1},
    ]:
        with pytest.raises(InvalidInput, match=f"{cause}.*pass the path"):
            load(files.scanner(columns=columns))


def test_a_filtered_dataset_keeps_its_masks(load, tmp_path):
    Table(PLACES | {"n": MaskedColumn([7] * 4, mask=[0, 0, 1, 0])}).write(tmp_path / "a.parquet")
    north = ds.dataset(tmp_path).filter(ds.field("dec") > 10)
    assert load(north).to_arrow().sort_by("id")["n"].to_pylist() == [None, 7]


@pytest.mark.parametrize("ending", ["ecsv", "parquet", "fits"])
def test_a_column_whose_name_looks_like_a_number_keeps_it(load, tmp_path, ending):
    names = ["8", "08", "09", "-08", "+9", "0o17", "007", "1e3", "0x1f"]
    table = Table(PLACES)
    for number, name in enumerate(names):
        table[name] = MaskedColumn([number] * 4, mask=[0, 1, 0, 0], unit="mag", description="09")
        table[name].info.serialize_method[ending] = "data_mask"
    table.write(tmp_path / f"a.{ending}")
    rows = load(tmp_path / f"a.{ending}").to_arrow().sort_by("id")
    assert rows.column_names == [*PLACES, *names]
    for number, name in enumerate(names):
        assert rows[name].to_pylist() == [number, None, number, number]
        assert rows.field(name).metadata[b"unit"] == b"mag"
        assert rows.field(name).metadata[b"description"] == b"09"


@pytest.mark.parametrize("lost", ["unit", "mask"])
def test_a_dataset_is_refused_if_its_own_schema_loses_what_its_files_declare(load, tmp_path, lost):
    table = Table(PLACES | {"n": MaskedColumn([7] * 4, mask=lost == "mask")})
    table["ra"].unit = "rad" if lost == "unit" else "deg"
    table.write(tmp_path / "a.parquet")
    plain = pa.table(PLACES | {"n": [7] * 4}).schema
    for given in [ds.dataset(tmp_path, plain), ds.dataset(tmp_path, plain).scanner()]:
        with pytest.raises(InvalidInput, match=f"lacks the {lost}"):
            load(given)
    if lost == "mask":
        assert load(ds.dataset(tmp_path, plain.remove(3))).to_arrow().to_pydict() == PLACES


def test_a_dataset_does_not_read_every_files_times_on_the_scale_of_the_first(select, tmp_path):
    for number, scale in enumerate(["utc", "tai"]):
        times = Time([60000.0], format="mjd", scale=scale)
        Table({"t": times}).write(tmp_path / f"{number}.parquet")
    for given in [ds.dataset(tmp_path), ds.dataset(tmp_path).scanner()]:
        with pytest.raises(InvalidInput, match="pass the path of their folder"):
            select(given).to_arrow()


def test_an_interval_of_parquet_is_not_read_without_its_months(select, tmp_path):
    def written(span):
        duckdb.connect().sql(f"SELECT {span} AS span").write_parquet(str(tmp_path / "a.parquet"))
        return tmp_path / "a.parquet"

    later = select(written("INTERVAL 2 DAY"), "TIMESTAMP '2021-01-01 12:00:00' + span AS x")
    assert later.to_arrow()["x"].to_pylist() == [NOON + timedelta(days=2)]
    for span in ["INTERVAL '1 year 2 days'", "[NULL, INTERVAL 1 MONTH]", "INTERVAL 700 HOUR"]:
        with pytest.raises(InvalidInput, match="intervals of months"):
            select(written(span)).to_arrow()


def test_a_cone_is_centred_on_a_coordinate_of_no_distance(sky, name):
    sky.ingest(name, {"id": [1], "ra": [20.0], "dec": [30.0]})
    centre = SkyCoord(20 * u.deg, 30 * u.deg, 0 * u.pc, frame="fk5")
    assert sky.search(name, Cone(centre, 1 * u.deg)).count() == 1


def test_a_series_of_polars_keeps_its_32_bit_floats(select):
    mag = pl.Series([17.3], dtype=pl.Float32)
    found = select({"mag": mag, "mags": mag.implode()}, "mag >= 17.3 AS kept, mags").to_arrow()
    assert found["kept"].to_pylist() == [True]
    assert found["mags"].type.value_type == pa.float32()


def test_a_tab_in_a_value_of_ecsv_does_not_divide_it(select, tmp_path):
    Table({"x": ["a\tb", "c"], "y": [1, 2]}).write(path := tmp_path / "a.ecsv")
    assert select(path).to_arrow()["x"].to_pylist() == ["a\tb", "c"]
