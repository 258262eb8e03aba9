"""Random tables that astropy, pandas and NumPy write come back as they were, or are refused.

Each is read alone, in a folder with another, and as a catalog's later batch.
"""

import random
import re

import numpy as np
import pytest
from astropy.table import MaskedColumn, Table

import skyweave

IDS = [
    lambda n: n,
    lambda n: 2**62 + n,
    lambda n: f"{n:04}",
    lambda n: f"{n}.10",
    lambda n: f"{n}E5",
    lambda n: f"NGC {n}",
    lambda n: f"J{n}+{n}",
]
NOTES = ["plain", '"', '12"', "it's", 'a "b" c', "a,b", "a;b", "two words", None]
UNITS = {"ra": [None, "deg"], "parallax": [None, "mas"], "pmra": [None, "mas / yr"]}

# The causes for which a sound table may be refused, by the writers that leave a doubt.
UNQUOTED = r"fields where the header has|quote|may be a row, under a header"
DOUBTS = {"printed": UNQUOTED, "numpy": UNQUOTED}


def by_astropy(ending, **options):
    return ending, lambda table, path: table.write(path, **options)


def by_pandas(ending, **options):
    return ending, lambda table, path: table.to_pandas().to_csv(path, index=False, **options)


def by_numpy(table, path):
    rows = [["nan" if value is None else value for value in row.values()] for row in rows_of(table)]
    np.savetxt(path, np.array(rows, object), "%s", header=" ".join(table.colnames))


WRITERS = {
    **{ending: by_astropy(ending) for ending in ("fits", "ecsv", "csv", "parquet")},
    "votable": by_astropy("vot", format="votable"),
    "binary2": by_astropy("vot", format="votable", tabledata_format="binary2"),
    "ipac": by_astropy("tbl", format="ascii.ipac"),
    "basic": by_astropy("txt", format="ascii.basic"),
    "commented": by_astropy("txt", format="ascii.commented_header"),
    "tab": by_astropy("tsv", format="ascii.tab"),
    "printed": ("txt", lambda table, path: path.write_text("\n".join([*table.pformat(), ""]))),
    "pandas": by_pandas("csv"),
    "pandas with tabs": by_pandas("tsv", sep="\t"),
    "pandas with semicolons": by_pandas("csv", sep=";"),
    "pandas as Parquet": ("parquet", lambda table, path: table.to_pandas().to_parquet(path)),
    "numpy": ("txt", by_numpy),
}


def rows_of(table):
    columns = [table[name].tolist() for name in table.colnames]
    return [dict(zip(table.colnames, row, strict=True)) for row in zip(*columns, strict=True)]


def two_tables(chance, may_lack_text):
    make_id, units = chance.choice(IDS), {name: chance.choice(UNITS[name]) for name in UNITS}
    notes = [note for note in chance.sample(NOTES, 2) if note or may_lack_text]
    order = chance.sample(["id", "ra", "dec", "parallax", "pmra", "note"], 6)

    def table(numbers):
        def amounts(low, high, share_missing=0.0):
            values = [chance.randrange(low * 8, high * 8) / 8 + 1 / 16 for _ in numbers]
            return MaskedColumn(values, mask=[chance.random() < share_missing for _ in numbers])

        texts = ["first", *(chance.choice(notes) for _ in numbers[1:])]
        columns = {
            "id": [make_id(number) for number in numbers],
            "ra": amounts(0, 360),
            "dec": amounts(-90, 90),
            "parallax": amounts(0, 50, 0.3),
            "pmra": amounts(-50, 50, 0.3),
            "note": MaskedColumn([text or "" for text in texts], mask=[not text for text in texts]),
        }
        return Table(columns, units=units | {"dec": units["ra"]})[order]

    return table(range(1, 5)), table(range(5, chance.randint(6, 9)))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("writer", WRITERS)
def test_a_random_table_comes_back_or_is_refused_for_a_true_cause(tmp_path, writer):
    (ending, write), answered = WRITERS[writer], 0
    with skyweave.open(tmp_path / "store") as sky:
        for seed in range(SEEDS := 12):
            tables = two_tables(random.Random(f"{writer} {seed}"), writer not in DOUBTS)
            (folder := tmp_path / str(seed)).mkdir()
            paths = [folder / f"{name}.{ending}" for name in "ab"]
            for table, path in zip(tables, paths, strict=True):
                write(table, path)
            ways = {"alone": paths[1:], "folder": [folder], "later": paths}
            for way, batches in ways.items():
                try:
                    for batch in batches:
                        sky.ingest(name := f"{way}{seed}", batch)
                except skyweave.InvalidInput as refusal:
                    assert re.search(DOUBTS.get(writer, "$^"), str(refusal)), (way, seed, refusal)
                    continue
                expected = [row for table in tables[way == "alone" :] for row in rows_of(table)]
                found = sky.search(name).to_arrow().to_pylist()
                assert len(found) == len(expected) and all(row in found for row in expected), seed
                answered += 1
    assert answered >= SEEDS / 2
