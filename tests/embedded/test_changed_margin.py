"""A catalog keeps its margin, and the tiling its splits, whatever margin a store is opened with."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np

import skyweave


def field(rows):
    random = np.random.default_rng(rows)
    ra, dec = random.uniform(-0.1, 0.1, (2, rows))
    return {"id": np.arange(rows), "ra": 10 + ra, "dec": 20 + dec}


def copies_of_each_row(sky, name):
    return next(each.margin_rows / each.rows for each in sky.catalogs() if each.name == name)


def test_cells_stay_wide_enough_for_a_catalog_whose_margin_is_wider_than_the_setting(tmp_path):
    with skyweave.open(tmp_path, margin=900, rows_per_cell=200) as sky:
        sky.ingest("wide", field(100))
    with skyweave.open(tmp_path, rows_per_cell=200) as sky:
        sky.ingest("crowded", field(20_000))
        sky.ingest("wide", field(1000))
        assert copies_of_each_row(sky, "wide") < 3


def test_a_new_catalog_gets_no_margin_that_is_far_wider_than_the_cells(tmp_path):
    with skyweave.open(tmp_path, rows_per_cell=200) as sky:
        sky.ingest("crowded", field(20_000))
        pairs = sky.match(field(1000), "crowded", 120).count()
    with skyweave.open(tmp_path, margin=900, rows_per_cell=200) as sky:
        sky.ingest("wide", field(1000))
        assert copies_of_each_row(sky, "wide") < 3
        assert sky.match("crowded", "wide", 120).count() == pairs


def print_cost_of_an_upload(folder):
    """Prints the pairs of one match, and the memory that it took. It needs a process of its own."""

    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) >> 10

    with skyweave.open(folder, margin=900, rows_per_cell=200) as sky:
        before_mib = peak_mib()
        print(sky.match(field(10), field(200_000), 900).count(), peak_mib() - before_mib)


def test_an_upload_gets_no_margin_that_is_far_wider_than_the_cells(tmp_path):
    with skyweave.open(tmp_path, rows_per_cell=200) as sky:
        sky.ingest("crowded", field(20_000))
        expected = sky.match(field(10), field(200_000), 900).count()
    printed = subprocess.check_output([sys.executable, __file__, tmp_path])
    pairs, more_mib = map(int, printed.split())
    assert pairs == expected
    # With a copy of each row in every cell, it takes over 500 MiB, and without under 100.
    assert more_mib < 300


if __name__ == "__main__":
    # More cores would work on more cells at once, and so take more memory.
    os.sched_setaffinity(0, [*os.sched_getaffinity(0)][:2])
    print_cost_of_an_upload(sys.argv[1])
