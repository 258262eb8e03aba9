"""A private space counts for as much after a restore as it did before."""

import numpy as np

import skyweave
from tests.backup.commands import run


def batch(number, count, width):
    ra, dec = np.random.default_rng(number).random((2, count))
    return {"id": np.arange(count), "ra": 10 + ra, "dec": dec, "x": [b"x" * width] * count}


def test_a_restore_keeps_what_each_batch_was_charged(tmp_path):
    def used_before_and_after_a_retraction(store):
        with skyweave.open(store) as sky:
            used = sky.space("vera").used_bytes
            sky.retract("vera~a", "wide0")
            return used, sky.space("vera").used_bytes

    first, vault, second = (tmp_path / name for name in ("first", "vault", "second"))
    with skyweave.open(first) as sky:
        sky.ingest("vera~a", batch(0, 300, 20_000), key="wide0")
        for number in range(1, 30):
            sky.ingest("vera~a", batch(number, 20, 20_000), key=f"wide{number}")
            sky.ingest("vera~a", batch(number, 900, 1), replaces=f"wide{number}")
    run(first, "backup", vault)
    run(second, "restore", vault)
    before, after = used_before_and_after_a_retraction(first)
    assert before > after
    assert used_before_and_after_a_retraction(second) == (before, after)
