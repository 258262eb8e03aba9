"""SIGKILL at any point of an ingest leaves it wholly there or wholly absent."""

import random
import shutil
import signal
import time
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import skyweave
from tests.brute_force import id_pairs
from tests.embedded import child
from tests.skies import all_sky, rows_of

ROWS_PER_CELL = 5000
SENDER = f"""
    store, acknowledged, doomed = arguments
    sky = skyweave.open(store, rows_per_cell={ROWS_PER_CELL})
    print(sky.ingest("night", acknowledged, key="acknowledged").version)
    sky.ingest("night", doomed, key="doomed", match="night", radius=5)
    sys.stdin.read()
"""


def padded(table, width):
    payload = np.repeat(table["id"].to_numpy(), width // 8)
    return table.append_column("payload", pa.FixedSizeListArray.from_arrays(payload, width // 8))


def kill_sender(store, files, delay_seconds):
    """The version that the sender had acknowledged before it began the batch that it died in."""
    with child.start(SENDER, store, *files) as sender:
        try:
            line = sender.stdout.readline()
            time.sleep(delay_seconds)
        finally:
            sender.kill()
        assert sender.wait() == -signal.SIGKILL, sender.stderr.read()
    return int(line)


@pytest.mark.parametrize(
    ("rows", "width", "least_packs", "rounds"),
    [(20_000, 8, 1, 50), (200_000, 400, 3, 16)],
    ids=["one pack", "several packs"],
)
def test_a_killed_ingest_is_all_or_nothing(tmp_path, rows, width, least_packs, rounds):
    # Every row of the first batch has a twin in the second, so lost margins would lose pairs too.
    doomed = padded(all_sky(1, rows, first_id=1000), width)
    acknowledged = doomed[:1000].set_column(0, "id", pa.array(range(1000)))
    both = pa.concat_tables([acknowledged, doomed])
    files = tmp_path / "acknowledged.parquet", tmp_path / "doomed.parquet"
    for table, file in zip((acknowledged, doomed), files, strict=True):
        pq.write_table(table, file)

    def send(sky):
        return sky.ingest("night", files[1], key="doomed", match="night", radius=5)

    with skyweave.open(tmp_path / "undisturbed", rows_per_cell=ROWS_PER_CELL) as sky:
        sky.ingest("night", acknowledged)
        undisturbed = send(sky)
    expected_pairs = id_pairs(undisturbed.matches["night"])
    assert all(expected_pairs[1000 + id, id] == 1 for id in range(1000))
    assert len(list(tmp_path.glob("undisturbed/segments/*.pack"))) > least_packs

    draws, outcomes = random.Random(rows), Counter()
    commit_seconds = sum(undisturbed.timings.values())
    for _ in range(rounds):
        store = tmp_path / "store"
        version = kill_sender(store, files, draws.uniform(0, 1.5) * commit_seconds)
        with skyweave.open(store, rows_per_cell=ROWS_PER_CELL) as sky:
            assert sky.receipt("night", "acknowledged").version == version
            found = sky.receipt("night", "doomed")
            assert rows_of(sky, "night") == (both if found else acknowledged)
            settled = send(sky)
            assert found in (None, settled)
            assert id_pairs(settled.matches["night"]) == expected_pairs
            assert rows_of(sky, "night") == both
        shutil.rmtree(store)
        outcomes["there" if found else "absent"] += 1
        # Following the commit keeps the kills on both sides of it, however fast the machine is.
        commit_seconds *= 0.7 if found else 1.3
    assert outcomes.keys() == {"there", "absent"}, outcomes
