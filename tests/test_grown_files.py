"""Files without a key are refused if their catalog has some of their rows."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

import skyweave

KEY_OF_0_5 = "2-rows-9a1841f0a242ecf3"


def write(path, ids, redshift="0.5"):
    path.write_text(
        "id,ra,dec,z\n" + "".join(f"{each},{10 + each / 8},5.0,{redshift}\n" for each in ids)
    )
    return path


def table_of(ids, **columns):
    position = {"id": ids, "ra": [10 + each / 8 for each in ids], "dec": [5.0] * len(ids)}
    return pa.table(position | columns)


def check_is_refused(sky, name, files, **options):
    before = sky.search(name).count()
    with pytest.raises(skyweave.Conflict) as refusal:
        sky.ingest(name, files, **options)
    assert sky.search(name).count() == before
    return re.search("key '([^']+)'", str(refusal.value))[1]


@pytest.mark.parametrize(
    "is_new", [lambda row: row == 1, lambda row: row < 9, lambda row: row % 5 == 0]
)
def test_a_file_that_has_new_rows_among_its_first_is_refused(sky, name, tmp_path, is_new):
    old = [row for row in range(100) if not is_new(row)]
    sky.ingest(name, write(tmp_path / "a.csv", old), key="first")
    assert check_is_refused(sky, name, write(tmp_path / "a.csv", range(100))) == "first"


def test_a_large_file_that_has_grown_at_its_top_is_refused(sky, name, tmp_path):
    def write_newest_first(count):
        ids = np.arange(count)[::-1]
        pq.write_table(pa.table({"id": ids, "ra": ids / 1e4, "dec": ids / 1e5}), path)

    path = tmp_path / "a.parquet"
    write_newest_first(100_000)
    sky.ingest(name, path, key="first")
    write_newest_first(300_000)
    assert check_is_refused(sky, name, path) == "first"


def test_a_file_must_replace_every_batch_whose_rows_it_has(sky, name, tmp_path):
    for night in 0, 1:
        sky.ingest(
            name, write(tmp_path / "a.csv", range(50 * night, 50 * night + 50)), key=f"{night}"
        )
    path = write(tmp_path / "a.csv", range(150))
    with pytest.raises(skyweave.Conflict, match="the key '1' and the key '0'"):
        sky.ingest(name, path)
    assert check_is_refused(sky, name, path, replaces="0") == "1"
    sky.ingest(name, path, replaces=["0", "1"])
    assert sky.search(name).count() == 150


def test_a_file_that_overlaps_the_last_a_little_is_stored(sky, name, tmp_path):
    sky.ingest(name, write(tmp_path / "a.csv", range(90, 200)))
    assert sky.ingest(name, write(tmp_path / "b.csv", range(100))).rows == 100


def test_a_folder_must_replace_every_batch_whose_rows_it_has(sky, name, tmp_path):
    keys = {sky.ingest(name, write(tmp_path / f"{n}.csv", range(n, n + 50))).key for n in (0, 50)}
    write(tmp_path / "100.csv", range(100, 150))
    named = [check_is_refused(sky, name, tmp_path)]
    named.append(check_is_refused(sky, name, tmp_path, replaces=named))
    assert set(named) == keys
    sky.ingest(name, tmp_path, replaces=named)
    assert sky.search(name).count() == 150


@pytest.mark.parametrize("missing", ["NA", "--"])
def test_a_folder_whose_first_night_had_no_values_in_a_column_is_refused(
    sky, name, tmp_path, missing
):
    key = sky.ingest(name, write(tmp_path / "0.csv", range(50), missing)).key
    write(tmp_path / "1.csv", range(50, 100))
    assert check_is_refused(sky, name, tmp_path) == key


def test_a_file_whose_column_had_no_type_is_refused(sky, name, tmp_path):
    pq.write_table(table_of(range(50), note=pa.nulls(50)), path := tmp_path / "a.parquet")
    sky.ingest(name, path, key="first")
    pq.write_table(table_of(range(100), note=[None] * 99 + ["cloud"]), path)
    assert check_is_refused(sky, name, path) == "first"


def test_a_file_from_before_a_structure_gained_a_field_is_refused(sky, name, tmp_path):
    sky.ingest(name, table_of(range(100), fit=[{"mag": 1.0}] * 100), key="first")
    sky.ingest(name, table_of([200], fit=[{"mag": 1.0, "drb": 0.5}]), evolve=True)
    pq.write_table(table_of(range(50), fit=[{"mag": 1.0}] * 50), path := tmp_path / "a.parquet")
    assert check_is_refused(sky, name, path, evolve=True) == "first"


def test_a_file_can_replace_a_batch_from_before_a_column_was_added(sky, name, tmp_path):
    sky.ingest(name, table_of(range(50)), key="first")
    sky.ingest(name, table_of([200], mag=[1.0]), evolve=True)
    no_mags = pa.nulls(60, pa.float64())
    pq.write_table(table_of(range(60), mag=no_mags), path := tmp_path / "a.parquet")
    sky.ingest(name, path, replaces="first")
    assert sky.search(name).count() == 61


def test_a_votable_that_has_grown_tenfold_at_its_top_is_refused(sky, name, tmp_path):
    def write_newest_first(count):
        table = Table(table_of(range(count)[::-1]).to_pydict())
        table.write(tmp_path / "a.vot", format="votable", overwrite=True)
        return tmp_path / "a.vot"

    key = sky.ingest(name, write_newest_first(10)).key
    assert check_is_refused(sky, name, write_newest_first(100)) == key


@pytest.mark.parametrize("is_at_top", [False, True])
@pytest.mark.parametrize(
    ("old", "new"),
    [("10", "12.5"), ("", "12.5"), ("NA", "3"), ("10", "12A"), ("1.50", "x"), ("True", "maybe")],
)
def test_a_file_whose_new_rows_change_a_type_is_refused(sky, name, tmp_path, old, new, is_at_top):
    path = write(tmp_path / "a.csv", [1, 2], old)
    heading, *olds = path.read_text().replace(",z", ",flag").splitlines(keepends=True)
    path.write_text("".join([heading, *olds]))
    key = sky.ingest(name, path).key
    _, *news = write(path, range(3, 60), new).read_text().splitlines(keepends=True)
    path.write_text("".join([heading, *(news + olds if is_at_top else olds + news)]))
    assert check_is_refused(sky, name, path, evolve=True) == key


def test_so_is_one_with_wider_types_and_another_column(sky, name, tmp_path):
    pq.write_table(
        table_of([1, 2], z=pa.array([17.3] * 2, pa.float32())), path := tmp_path / "a.parquet"
    )
    key = sky.ingest(name, path).key
    tables = [pq.read_table(path), table_of([3], z=[1.0], note=["new"])]
    pq.write_table(pa.concat_tables(tables, promote_options="permissive"), path)
    assert check_is_refused(sky, name, path, evolve=True) == key


@pytest.mark.parametrize("redshift", ["10", "12.5"])
def test_so_is_one_whose_key_release_0_5_made(sky, name, tmp_path, redshift):
    key = sky.ingest(name, path := write(tmp_path / "a.csv", [1, 2], "10"), key=KEY_OF_0_5).key
    path.write_text(path.read_text() + f"3,1.0,1.0,{redshift}\n")
    assert check_is_refused(sky, name, path) == key


def test_the_same_values_in_other_rows_are_new(sky, name, tmp_path):
    for first, second in [(1, 2), (2, 1)]:
        pq.write_table(table_of([1, 2], z=[first, second]), tmp_path / "a.parquet")
        sky.ingest(name, tmp_path / "a.parquet")
    assert sky.search(name).count() == 4


def test_a_file_keeps_the_key_that_release_0_5_gave_it(sky, name, tmp_path):
    key = sky.ingest(name, write(tmp_path / "a.csv", [1, 2], "10"), key=KEY_OF_0_5).key
    backward = write(tmp_path / "b.csv", [2, 1], "10")
    assert check_is_refused(sky, name, backward) == key
    sky.retract(name, key)
    with pytest.raises(skyweave.Conflict, match=f"retracted as batch '{key}'"):
        sky.ingest(name, backward)


@pytest.mark.parametrize(("step", "key"), [(5, None), (400, None), (5, "first"), (30, "first")])
def test_a_sorted_file_that_has_grown_many_times_over_is_refused(sky, name, tmp_path, step, key):
    path = tmp_path / "a.csv"
    first = sky.ingest(name, write(path, range(4, 2400, step)), key=key).key
    assert check_is_refused(sky, name, write(path, range(2400))) == first
    assert sky.ingest(name, path, replaces=first).rows == sky.search(name).count() == 2400


def test_codes_that_lost_their_zeros_do_not_become_other_codes(sky, name, tmp_path):
    def night(number, codes):
        rows = "".join(f"{10 * number + at},1,1,{code}\n" for at, code in enumerate(codes))
        (path := tmp_path / f"{number}.csv").write_text("id,ra,dec,field\n" + rows)
        return path

    sky.ingest(name, night(0, ["1100", "1300"]))
    sky.ingest(name, night(1, ["009", "1200"]))
    with pytest.raises(skyweave.InvalidInput, match="leading zeros"):
        sky.ingest(name, night(2, ["009", "A12"]), evolve=True)
    assert sky.search(name, where="field = '009'").count() == 1


@pytest.mark.parametrize("change", ["withdraw", "upsert"])
def test_a_grown_file_is_refused_though_its_first_row_has_been_changed(sky, name, tmp_path, change):
    path = tmp_path / "a.csv"
    sky.ingest(name, write(path, range(800)), key="first")
    if change == "withdraw":
        sky.withdraw(name, [0])
    else:
        sky.ingest(name, write(path, [0], redshift="0.7"), upsert=True)
    assert check_is_refused(sky, name, write(path, range(2400))) == "first"
