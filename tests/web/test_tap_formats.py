"""TAP answers in Parquet and FITS too, whole or not at all."""

import io

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from tests.local_cluster import eventually

UPLOAD = "id,mag,band\n5853498713190525697,17.25,g\n2,,rr\n"
READERS = {
    "parquet": lambda file: pq.read_table(file).to_pydict(),
    "fits": lambda file: {name: each.tolist() for name, each in Table.read(file).columns.items()},
}


def ask(site, format, query, path="sync", upload=UPLOAD, **more):
    given = {"LANG": "ADQL", "QUERY": query, "UPLOAD": "t,param:t", "RESPONSEFORMAT": format}
    files = {"t": ("t.csv", upload)}
    return site.session().post(f"{site.http}/tap/{path}", given | more, files=files)


@pytest.mark.parametrize("format", READERS)
def test_an_answer_reads_back_exactly(anonymous, format):
    query = "SELECT * FROM TAP_UPLOAD.t ORDER BY band"
    job = ask(anonymous, format, query, "async", PHASE="RUN").url
    eventually(lambda: anonymous.session().get(f"{job}/phase").text == "COMPLETED")
    for answer in ask(anonymous, format, query), anonymous.session().get(f"{job}/results/result"):
        assert format in answer.headers["Content-Type"]
        table = READERS[format](io.BytesIO(answer.content))
        assert table == {"id": [5853498713190525697, 2], "mag": [17.25, None], "band": ["g", "rr"]}
    empty = ask(anonymous, format, "SELECT id FROM TAP_UPLOAD.t WHERE id < 0")
    assert READERS[format](io.BytesIO(empty.content)) == {"id": []}
    short = ask(anonymous, format, query, MAXREC=1)
    assert short.status_code == 400 and "more rows than MAXREC" in short.text


def test_parquet_is_streamed_where_fits_is_refused(anonymous):
    upload = "n,text\n" + "".join(f"{n},{'x' * 500}\n" for n in range(400))
    query = "SELECT a.n * 400 + b.n AS n, a.text FROM TAP_UPLOAD.t AS a, TAP_UPLOAD.t AS b"
    table = pq.read_table(io.BytesIO(ask(anonymous, "parquet", query, upload=upload).content))
    assert sorted(table["n"].to_pylist()) == list(range(160_000))
    refusal = ask(anonymous, "fits", query, upload=upload)
    assert refusal.status_code == 400 and "64 MiB" in refusal.text


@pytest.mark.parametrize("format", ["fits", "votable"])
def test_a_long_id_that_has_become_a_decimal_keeps_its_digits(site, name, format):
    ids = [5853498713190525697, 5853498713190525698]
    site.sky.ingest(name, {"id": pa.array(ids, pa.uint64()), "ra": [1.0, 2.0], "dec": [3.0, 4.0]})
    answer = ask(site, format, f"SELECT COALESCE(id, 0) AS x FROM {name} ORDER BY x")
    site.sky.drop(name)
    assert Table.read(io.BytesIO(answer.content), format=format)["x"].tolist() == ids


def test_a_period_of_pandas_comes_as_its_date(site, name):
    months = pd.DataFrame({"id": [1], "ra": [1.0], "dec": [1.0], "seen": [pd.Period("2024-06")]})
    site.sky.ingest(name, months)
    query = f"SELECT seen FROM {name}"
    for format in "csv", "tsv", "json", "fits":
        assert b"2024-06" in ask(site, format, query).content
    assert pd.read_parquet(io.BytesIO(ask(site, "parquet", query).content)).equals(months[["seen"]])
    assert "cannot be compared with a text" in ask(site, "csv", f"{query} WHERE seen > '2024'").text
    cone = site.session().get(f"{site.http}/scs/{name}", params={"RA": 1, "DEC": 1, "SR": 1})
    assert "2024-06" in cone.text
    described = "SELECT datatype FROM TAP_SCHEMA.columns WHERE column_name = 'seen' AND table_name"
    assert ask(site, "csv", f"{described} LIKE '%{name}'").text.split() == ["datatype", "char"]
    site.sky.drop(name)
