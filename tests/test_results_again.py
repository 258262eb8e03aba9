"""A result can be matched again once it is saved, and can be read in parts by other processes."""

import pickle

import pyarrow as pa
import pytest

import skyweave
from tests.skies import all_sky, crowds

LEFT, RIGHT = crowds(1), crowds(2, first_id=10_000)
WIDE = all_sky(3, 60_000)


def rows(table):
    return sorted(zip(*table.to_pydict().values(), strict=True), key=str)


@pytest.fixture(scope="module")
def sides(stored):
    return stored(LEFT), stored(RIGHT)


@pytest.fixture(scope="module")
def wide(stored):
    return stored(WIDE)


@pytest.mark.parametrize(
    "options", [{}, {"find": "mutual"}, {"find": "nearest", "keep": "left", "columns": ["mag"]}]
)
def test_a_saved_search_matches_as_its_catalog_does(sky, sides, name, options):
    left, right = sides
    sky.search(left).save(name)
    for saved, plain in [
        ((name, right), (left, right)),
        ((RIGHT, name), (right, left)),
        ((name, name), (left, left)),
    ]:
        found, expected = (sky.match(*each, 2, **options).to_arrow() for each in (saved, plain))
        assert len(expected) and rows(found) == rows(expected)


def test_saved_pairs_are_matched_at_their_left_position(sky, sides, name):
    sky.match(*sides, 1, find="nearest", columns=["ra", "dec"]).save(name)
    matched = set(sky.search(name).to_arrow()["left_id"].to_pylist())
    expected = [pair for pair in rows(sky.match(*sides, 3).to_arrow()) if pair[0] in matched]
    assert expected and rows(sky.match(name, sides[1], 3).to_arrow()) == expected


def test_partitions_have_each_row_of_their_version_once(sky, stored, sides, name):
    catalog = stored(WIDE)
    sky.search(catalog).save(name)
    divided = [
        sky.search(catalog, columns=["id"], region=skyweave.Cone(10, 10, 60)),
        sky.match(*sides, 2, keep="left"),
        sky.match(sides[0], sides[0], 2),
        sky.sql(f"SELECT id, mag * 2 AS twice FROM {catalog} WHERE mag < 16"),
    ]
    others = [sky.search(name, columns=["id"]), sky.sql(f"SELECT count(*) FROM {catalog}")]
    sky.ingest(catalog, all_sky(4, 1000))
    for result in divided + others:
        parts = pickle.loads(pickle.dumps(result.partitions(5)))
        assert len(parts) <= 5 and (len(parts) > 1 or result in others)
        assert rows(pa.concat_tables(part.to_arrow() for part in parts)) == rows(result.to_arrow())
        assert sum(map(len, parts[0].batches())) == len(parts[0].to_arrow())
    with pytest.raises(skyweave.InvalidInput, match="save it"):
        sky.match(LEFT, sides[1], 1).partitions()


def test_the_workers_of_a_dask_cluster_read_and_shuffle_a_result(sky, wide):
    distributed = pytest.importorskip("distributed")
    options = {"n_workers": 2, "threads_per_worker": 1, "host": "127.0.0.1"}
    with (
        distributed.LocalCluster(**options, dashboard_address="127.0.0.1:0") as workers,
        distributed.Client(workers),
    ):
        mags = sky.search(wide, columns=["id", "mag"]).to_dask(4)
        places = sky.sql(f"SELECT id - 1 AS id, ra FROM {wide}").to_dask(3)
        assert (mags.npartitions, places.npartitions) == (4, 3)
        joined = mags.merge(places, on="id").compute().sort_values("id")
    assert joined["mag"].tolist() == WIDE["mag"][:-1].to_pylist()
    assert joined["ra"].tolist() == WIDE["ra"][1:].to_pylist()


@pytest.mark.parametrize(
    "text",
    [
        "SELECT id, ra FROM {} LIMIT 7000",
        "SELECT id, ra FROM {} ORDER BY id % 2 LIMIT 7000",
        "SELECT id % 500 AS k, sum(exp(dec / 9)) AS total, stddev(ra) AS spread FROM {} GROUP BY k",
        "SELECT id, row_number() OVER (ORDER BY id % 2) AS place FROM {}",
    ],
)
@pytest.mark.parametrize("is_streamed", [False, True])
def test_a_statement_with_several_right_answers_keeps_to_one(sky, wide, name, text, is_streamed):
    result = sky.sql(text.format(wide))
    first = pa.table(result) if is_streamed else result.to_arrow()
    for _ in range(5):
        assert result.to_arrow() == first and pa.table(result) == first
    assert result.count() == len(first) and result.head() == first[:5]
    result.save(name)
    saved = sky.sql(f"SELECT * FROM {name}").to_arrow()
    assert rows(saved) == rows(first) and saved.schema.equals(first.schema, check_metadata=True)


@pytest.mark.parametrize(
    "text",
    [
        "SELECT id, NULL AS nothing FROM {} LIMIT 7000",
        "SELECT id % 500 AS k, sum(exp(dec / 9)) AS total FROM {} GROUP BY k ORDER BY -k",
        f"SELECT id, row_number() OVER (ORDER BY id % 2) AS place, '{'x' * 200}' AS filling "
        "FROM {} ORDER BY -id",
    ],
    ids=["limit", "sums", "several segments"],
)
def test_a_statement_that_is_saved_before_it_is_read_keeps_to_the_saved_rows(sky, wide, name, text):
    result, other = (sky.sql(text.format(wide)) for _ in range(2))
    result.save(name)
    result.save(f"{name}_too")
    saved, again = (sky.search(each).to_arrow() for each in (name, f"{name}_too"))
    sky.drop(name)
    [part] = pickle.loads(pickle.dumps(result.partitions(4)))
    assert result.count() == len(saved) and rows(again) == rows(saved)
    for read in part.to_arrow(), result.to_arrow():
        assert rows(read) == rows(saved) and read.schema.equals(other.schema, check_metadata=True)
        assert "ORDER BY -" not in text or read[0] == other.to_arrow()[0]


def test_a_result_that_is_two_tables_of_one_call_has_the_same_rows_in_both(sky, wide):
    places = sky.sql(f"SELECT id, row_number() OVER (ORDER BY id % 2) AS place FROM {wide}")
    both = sky.sql("SELECT id FROM a JOIN b USING (id, place)", tables={"a": places, "b": places})
    assert both.count() == len(WIDE)


@pytest.mark.parametrize(
    "text",
    [
        "SELECT id FROM (SELECT id FROM {} LIMIT 7000) WHERE id % 2 = 0",
        "SELECT id % 5000 FROM (SELECT id FROM {} LIMIT 7000) GROUP BY 1",
        "SELECT id FROM {0} WHERE id < (SELECT id FROM {0} LIMIT 1) LIMIT 50000",
    ],
)
def test_a_result_that_is_counted_first_is_read_with_as_many_rows(sky, wide, text):
    for _ in range(10):
        result = sky.sql(text.format(wide))
        count = result.count()
        # Two runs often agree by luck.
        assert not result._answer.is_undecided()
        assert len(result.to_arrow()) == count


@pytest.mark.parametrize(
    "text", ["SELECT * FROM {} LIMIT 7000", "SELECT id, avg(mag) FROM {} GROUP BY id LIMIT 7000"]
)
def test_a_count_that_cannot_vary_reads_no_rows(sky, wide, text):
    result = sky.sql(text.format(wide))
    assert result.count() == 7000
    assert result._answer.is_undecided()


def test_a_reading_that_is_broken_off_is_not_taken_for_the_whole(sky, wide):
    result = sky.sql(f"SELECT id FROM {wide} LIMIT 50000")
    assert len(result.head()) == 5 and len(result.to_arrow()) == 50_000


def test_a_result_that_is_too_large_for_memory_keeps_to_one_answer_too(sky, wide, name):
    filling = ", ".join(f"'{'x' * 240}' AS c{number}" for number in range(5))
    result = sky.sql(f"SELECT id, row_number() OVER (ORDER BY id % 2) place, {filling} FROM {wide}")
    first = pa.table(result)
    assert first.nbytes > 64 << 20
    for _ in range(3):
        assert result.to_arrow() == first and pa.table(result) == first
    result.save(name)
    saved = sky.sql(f"SELECT id, place FROM {name}").to_arrow()
    assert rows(saved) == rows(first.select(["id", "place"]))


def test_a_reading_that_is_overtaken_by_another_agrees_with_it_or_fails(sky, wide):
    for _ in range(5):
        result = sky.sql(f"SELECT id, row_number() OVER (ORDER BY id % 2) AS place FROM {wide}")
        slow = result.batches()
        begun, first = [next(slow)], result.to_arrow()
        try:
            assert rows(pa.Table.from_batches([*begun, *slow])) == rows(first)
        except skyweave.InvalidInput as refusal:
            assert "other rows" in str(refusal)


@pytest.mark.parametrize(
    "text",
    [
        f"SELECT array_agg(id) AS ids, array_agg('{'x' * 150}') AS filling FROM {{}}",
        f"SELECT id, {', '.join(f'ra AS c{n}' for n in range(1001))} FROM {{}} LIMIT 70",
    ],
    ids=["large row", "many columns"],
)
def test_rows_that_have_been_read_are_saved_though_no_upload_may_have_them(sky, wide, name, text):
    result = sky.sql(text.format(wide))
    first = result.to_arrow()
    result.save(name)
    assert rows(sky.search(name).to_arrow()) == rows(first)


def test_the_partitions_of_a_result_that_has_been_read_have_its_rows(sky, wide):
    result = sky.sql(f"SELECT id, row_number() OVER (ORDER BY id % 2) AS place FROM {wide}")
    first = result.to_arrow()
    for _ in range(3):
        [part] = pickle.loads(pickle.dumps(result.partitions(4)))
        assert part.to_arrow() == first == pa.Table.from_batches(part.batches())


@pytest.mark.parametrize(
    ("table", "limit"),
    [({"text": ["x" * (9 << 20)]}, "8 MiB"), ({f"c{n}": [1] for n in range(1001)}, "1000 columns")],
    ids=["large row", "many columns"],
)
def test_the_statement_that_saves_them_has_an_uploads_limits_if_a_user_writes_it(
    sky, name, table, limit
):
    with pytest.raises(skyweave.InvalidInput, match=limit):
        sky.sql("SELECT * FROM rows_as_read", tables={"rows_as_read": table}).save(name)
