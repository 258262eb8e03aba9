"""A catalog that is four times as large as any process that handles it is allowed to become.

What counts is a process's own memory. The pages of files that it has mapped do not, for the system
takes those back when it needs to. A store keeps a gibibyte of one batch in memory before it spills,
and copies several segments at once. So to be quick, this sends small batches and has small cells.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import skyweave
from tests.local_cluster import BINARY

LIMIT_MIB = 512
BATCHES, BATCH_ROWS, SPECTRUM_LENGTH = 64, 33_000, 125
ROWS = BATCHES * BATCH_ROWS


def batch(number):
    """Rows of a kibibyte, each of whose spectra can be told from its id."""
    random, ids = np.random.default_rng(number), number * BATCH_ROWS + np.arange(BATCH_ROWS)
    # Like the files of a survey, each batch covers its own part of the sky.
    ra, sine = ((divmod(number, 8) + random.random((BATCH_ROWS, 2))) / 8 * [360, 2] - [0, 1]).T
    spectra = pa.FixedSizeListArray.from_arrays(np.repeat(ids, SPECTRUM_LENGTH), SPECTRUM_LENGTH)
    return pa.table({"id": ids, "ra": ra, "dec": np.degrees(np.arcsin(sine)), "spectrum": spectra})


def ingest(folder):
    with skyweave.open(folder, rows_per_cell=8000) as sky:
        for number in range(BATCHES):
            rows = batch(number)
            sky.ingest("spectra", rows)
            sky.ingest("places", rows.drop_columns("spectrum"))


def run_within_limit(*line):
    """Runs a command on two cores, for each needs some memory, and ends it if it takes too much."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    process = subprocess.Popen(["taskset", "-c", cores, *line], cwd=Path(__file__).parents[2])
    try:
        while process.poll() is None:
            held = re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
            assert not held or int(held[1]) >> 10 < LIMIT_MIB, f"{line} took too much memory"
            time.sleep(0.005)
    finally:
        process.kill()
    assert process.returncode == 0


def assert_each_row_has_found_itself(path):
    found = []
    for pairs in pq.ParquetFile(path).iter_batches():
        ids, spectra = pairs["left_id"].to_numpy(), pairs["left_spectrum"].flatten().to_numpy()
        assert np.array_equal(pairs["right_id"], ids)
        assert np.array_equal(spectra, np.repeat(ids, SPECTRUM_LENGTH))
        found.append(ids)
    assert np.array_equal(np.sort(np.concatenate(found)), np.arange(ROWS))


def test_a_catalog_larger_than_memory_is_ingested_matched_written_backed_up_and_restored(tmp_path):
    assert BATCHES * batch(0).nbytes > 4 * LIMIT_MIB << 20
    first, vault, second = (tmp_path / name for name in ("first", "vault", "second"))
    try:
        run_within_limit(sys.executable, "-c", f"import {__name__} as t; t.ingest({str(first)!r})")
        run_within_limit(BINARY, "backup", vault, "--store", first)
        shutil.rmtree(first)
        run_within_limit(BINARY, "restore", vault, "--store", second)
        shutil.rmtree(vault)
        match = (
            "match",
            "spectra",
            "places",
            "--radius=0.001",
            "--find=nearest",
            "--columns=left_spectrum",
        )
        run_within_limit(BINARY, *match, "-o", tmp_path / "pairs.parquet", "--store", second)
        assert_each_row_has_found_itself(tmp_path / "pairs.parquet")
    finally:
        shutil.rmtree(tmp_path)
