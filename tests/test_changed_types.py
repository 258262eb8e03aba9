"""A filter finds the same rows whether or not it can skip blocks, after every change of type."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

import skyweave

ROWS = 6000
NUMBERS = [f"{kind}{bits}" for bits in (8, 16, 32, 64) for kind in ("int", "uint")]
NUMBERS += ["float32", "float64"]
CHANGES = [
    (old, new)
    for old in NUMBERS
    for new in NUMBERS
    if old != new and not ("uint64" in (old, new) and "i" in (old[0], new[0]))
]


@pytest.fixture(scope="module")
def sky(shared_folder):
    """A store whose cells are large enough to have several blocks."""
    with shared_folder("types") as folder, skyweave.open(folder) as sky:
        yield sky


def field(seed, first_id):
    """Rows, and a small number for each, which rises with position so that bounds rule much out."""
    x, y = np.random.default_rng(seed).uniform(0, 1, (2, ROWS))
    ids = first_id + np.arange(ROWS)
    return {"id": ids, "ra": 30 + x / 10, "dec": 30 + y / 10}, (100 * y).astype(int)


def check_filters(sky, catalog, name, constants, random, at):
    one, other = random.choice(constants, 2)
    listed = ", ".join(random.choice(constants, 6))
    tests = [f"= {one}", f"IN ({listed})", f"{random.choice(['<', '<=', '>', '>='])} {other}"]
    found = 0
    for where in (f"{name} {test}" for test in tests):
        # No block is skipped for a negation.
        answers = [
            sky.search(catalog, where=f"NOT (NOT ({where}))", columns=["id"], at=at),
            sky.search(catalog, where=where, columns=["id"], at=at),
            sky.sql(f"SELECT id FROM {catalog} WHERE {where}", at=at),
        ]
        whole, *others = (answer.to_arrow()["id"].combine_chunks().sort() for answer in answers)
        assert others == [whole] * 2, (at, where)
        found += len(whole)
    return found


def test_numbers_are_found_after_their_types_have_changed(sky):
    def columns(values, later):
        def numbers(kind):
            return pa.array(values + 0.5 * kind.startswith("float")).cast(kind)

        step = Decimal("0.125" if later else "1.5")
        return {f"{old}_{new}": numbers(new if later else old) for old, new in CHANGES} | {
            "decimals": [int(value) * step for value in values],
            "empty_int": values if later else pa.nulls(ROWS, pa.float64()),
            "empty_float": values / 2 if later else pa.nulls(ROWS, pa.int64()),
        }

    versions, random = [], np.random.default_rng(1)
    for later in (0, 1):
        rows, values = field(later, later * ROWS)
        versions.append(sky.ingest("numbers", rows | columns(values, later), evolve=True).version)
    constants = ["-1", "0", "3", "3.5", "48", "48.5", "99", "99.5", "300", "5000000000"]
    for name in columns(values, 1):
        found = [check_filters(sky, "numbers", name, constants, random, at) for at in versions]
        assert any(found), name


@pytest.mark.parametrize("first_id", [0, -3000, 2**63 + 5], ids=["small", "signed", "unsigned"])
def test_ids_are_found_after_they_have_become_text(sky, name, tmp_path, first_id):
    versions, random = [], np.random.default_rng(2)
    for suffix in ("", "b"):
        ids = [f"{first_id + row}{suffix}" for row in range(ROWS)]
        options = csv.WriteOptions(quoting_style="none")
        csv.write_csv(pa.table(field(len(suffix), 0)[0] | {"id": ids}), tmp_path / "a.csv", options)
        versions.append(sky.ingest(name, tmp_path / "a.csv").version)
    numbers = [str(first_id + row) for row in (0, 777, 4711, ROWS - 1, ROWS)]
    texts = [f"'{form}'" for number in numbers for form in (number, f"{number}b", f"0{number}")]
    for _ in range(5):
        assert check_filters(sky, name, "id", numbers, random, versions[0])
        assert check_filters(sky, name, "id", texts, random, versions[1])
    pairs = sky.match({"ra": [30.0], "dec": [30.0]}, name, 900, where={"right": f"id = {texts[3]}"})
    assert pairs.to_arrow()["right_id"].to_pylist() == [numbers[1]]
