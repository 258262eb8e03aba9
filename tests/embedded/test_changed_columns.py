"""Segments with different columns are merged, backed up and restored, and no answer changes."""

import pyarrow as pa

import skyweave
from tests.backup.commands import run
from tests.embedded.test_tidying import packs
from tests.skies import crowds

# Each era's columns, as a value and its type.
ERAS = [
    {"n": (1, pa.int16()), "late": (None, pa.float64()), "alert": ({"a": 1.5}, None)},
    {"n": (2**20, pa.int32()), "band": ("g", None), "alert": ({"b": [1]}, None)},
    {"late": (["text"], None), "n": (0.5, None)},
    {"n": (3, pa.int16())},
]


def visit(number):
    table = crowds(number, 30, 100 * number)
    for name, (value, kind) in ERAS[number // 15].items():
        table = table.append_column(name, pa.array([value] * 30, kind))
    return table


def send(sky, number):
    replaces = str(number - 20) if number % 10 == 5 and number > 20 else None
    options = {"match": "night", "radius": 4, "evolve": True, "replaces": replaces}
    receipt = sky.ingest("night", visit(number), key=str(number), **options)
    return receipt.version, sorted(map(str, receipt.matches["night"].to_pylist()))


def answers(sky):
    found = []
    for at in [1, 15, 16, 30, 31, 46, 60]:
        results = [
            sky.search("night", at=at),
            sky.search("night", at=at, where="n < 2"),
            sky.sql("SELECT n, count(*), count(late) FROM night GROUP BY n", at=at),
            sky.match("night", "night", 4, at=at, columns="*"),
            sky.match("night", "night", 15, at=at, columns="*", find="nearest", keep="left"),
        ]
        tables = [result.to_arrow() for result in results]
        found += [(table.schema, sorted(map(str, table.to_pylist()))) for table in tables]
    return found


def test_no_answer_changes(tmp_path):
    store, vault, copy = (tmp_path / name for name in ["store", "vault", "copy"])
    with skyweave.open(store) as sky:
        receipts = [send(sky, number) for number in range(20)]
    run(store, "backup", vault)
    with skyweave.open(store) as sky:
        receipts += [send(sky, number) for number in range(20, 60)]
        before = answers(sky)
    assert len(packs(store)) >= 40
    skyweave.open(store).close()
    assert len(packs(store)) < 5
    for _ in range(2):
        run(store, "backup", vault)
        run(copy, "restore", vault)
    for folder in [store, copy]:
        with skyweave.open(folder) as sky:
            assert answers(sky) == before
            assert [send(sky, number) for number in range(60)] == receipts
            first = pa.concat_tables(map(visit, range(15))).sort_by("id")
            assert sky.search("night", at=15).to_arrow().sort_by("id") == first
