"""Sound files are read, and a column that a call does not use never stops it."""

import fastavro
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits
from astropy.table import Table

import skyweave

STAR = {"id": [1], "ra": [1.0], "dec": [1.0]}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", "# my stars\rra,dec\r1.5,2.5\r3.5,4.5\r"),
        ("a.csv.gz", '"ra","dec"\r1.5,2.5\r3.5,4.5'),
        ("a.csv", "ra,dec\r\r\n1.5,2.5\r\r\n3.5,4.5\r\r\n"),
        ("a.txt", "# ra dec\r1.5 2.5\r3.5 4.5\r"),
        ("a.tbl", "|ra    |dec   |\r|double|double|\r 1.5    2.5   \r 3.5    4.5   \r"),
    ],
)
def test_lines_may_end_in_cr_alone(read, name, text):
    assert read(name, text).to_pydict() == {"ra": [1.5, 3.5], "dec": [2.5, 4.5]}


def test_a_union_of_avro_is_its_one_type_or_a_structure(sky, name, tmp_path):
    kinds = {"ra": "double", "dec": "double", "score": ["float"]}
    kinds |= {"host": ["float", "null", "string"]}
    kinds |= {"flags": {"type": "array", "items": ["long", "string"]}}
    fields = [{"name": field, "type": kind} for field, kind in kinds.items()]
    inner = {"type": "record", "name": "detection", "fields": fields}
    fields = [{"name": "id", "type": "long"}, {"name": "candidate", "type": inner}]
    known = {"ra": 1.0, "dec": 1.0, "score": 0.5, "flags": [7]}
    hosts = [0.25, None, "galaxy"]
    alerts = [{"id": n, "candidate": known | {"host": host}} for n, host in enumerate(hosts)]
    with (path := tmp_path / "a.avro").open("wb") as file:
        fastavro.writer(file, {"type": "record", "name": "alert", "fields": fields}, alerts)
    assert sky.match(path, STAR, 1).count() == 3
    sky.ingest(name, path)
    stored = sky.search(name).to_arrow().sort_by("id")["candidate"].to_pylist()
    assert [row["host"] for row in stored] == [
        {"float": 0.25, "string": None},
        None,
        {"float": None, "string": "galaxy"},
    ]
    assert (stored[0]["score"], stored[0]["flags"]) == (0.5, [{"long": 7, "string": None}])


def test_a_union_of_arrow_stops_only_a_match_that_uses_it():
    union = pa.UnionArray.from_sparse(pa.array([0], pa.int8()), [pa.array([1]), pa.array(["a"])])
    table = pa.table(STAR | {"host": union})
    assert skyweave.match(table, STAR, 1).count() == 1
    with pytest.raises(skyweave.InvalidInput, match="'host' has a union"):
        skyweave.match(table, STAR, 1, columns="*").to_arrow()


def save_each(folder, bands):
    for number, band in enumerate(bands):
        pq.write_table(pa.table(STAR | {"band": band}), folder / f"{number}.parquet")


def test_the_files_of_a_folder_may_spell_one_type_in_several_ways(select, tmp_path):
    texts = [pa.array(["g"], pa.large_string()), ["r"], pa.array(["i"]).dictionary_encode()]
    save_each(tmp_path, [pa.nulls(1), *texts, pa.nulls(1)])
    assert select(tmp_path).to_arrow()["band"].to_pylist() == [None, "g", "r", "i", None]


def test_a_column_of_two_types_stops_only_a_call_that_uses_it(select, tmp_path):
    save_each(tmp_path, [["g"], [2.5]])
    assert skyweave.match(tmp_path, STAR, 1).count() == 2
    with pytest.raises(skyweave.InvalidInput, match=r"`band` of .*1\.parquet is Float64 there"):
        select(tmp_path).to_arrow()


def test_a_stray_simple_card_does_not_start_another_file(tmp_path):
    tables = [fits.table_to_hdu(Table(each)) for each in (STAR, {"start": [1]})]
    tables[1].header["SIMPLY"] = "True"
    fits.HDUList([fits.PrimaryHDU(), *tables]).writeto(path := tmp_path / "a.fits")
    path.write_bytes(path.read_bytes().replace(b"SIMPLY", b"SIMPLE"))
    assert skyweave.match(path, STAR, 1).count() == 1


def test_a_moc_may_only_say_that_it_is_one(sky, name, tmp_path):
    cells = fits.table_to_hdu(Table({"UNIQ": [4 + 4]}))
    cells.header.update(MOC=True, ORDERING="NUNIQ", COORDSYS="C")
    cells.writeto(path := tmp_path / "a.fits")
    sky.ingest(name, {"id": [1, 2], "ra": [1.0, 180.0], "dec": [1.0, 0.0]})
    assert sky.search(name, skyweave.MOC(path)).count() == 1


def test_a_slice_of_ra_may_be_a_part_of_a_catalog_that_declares_degrees(sky, name):
    sky.ingest(name, Table(STAR, units={"ra": "deg", "dec": "deg"}))
    rows = {"id": range(200), "ra": np.linspace(0, 24, 200), "dec": np.linspace(-60, 60, 200)}
    sky.ingest(name, rows, key="load", part=(0, 2))
    sky.ingest(name, STAR, key="load", part=(1, 2))
    assert sky.search(name).count() == 202
