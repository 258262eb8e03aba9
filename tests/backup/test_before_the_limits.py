"""A catalog from before the limits on names and descriptions can still be read and added to.

No build since those limits makes such a catalog. So `from-before-the-limits.tar.xz` is the back-up
in `format-1`, with `COLUMN` added to its manifest and its segments by hand, and new checksums.
"""

import subprocess
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pytest

import skyweave
from tests.backup.commands import run
from tests.local_cluster import Cluster

COLUMN = pa.field("n" * 2000, pa.float64(), metadata={"description": "d" * (3 << 20)})


@pytest.fixture(params=["store", "cluster"])
def sky(request, tmp_path):
    archive = Path(__file__).with_name("from-before-the-limits.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    with ExitStack() as stack:
        if request.param == "cluster":
            cluster = stack.enter_context(Cluster(tmp_path / "cluster"))
            run(cluster, "restore", tmp_path / "vault")
            yield stack.enter_context(cluster.connect())
        else:
            run(tmp_path / "store", "restore", tmp_path / "vault")
            yield stack.enter_context(skyweave.open(tmp_path / "store"))


def test_it_is_read_and_added_to_though_a_new_one_would_be_refused(sky):
    rows = sky.search("stars").to_arrow()
    assert rows.schema.field(COLUMN.name).equals(COLUMN, check_metadata=True)
    assert rows[COLUMN.name].to_pylist() == [1.5]
    rows = rows.set_column(0, "id", pa.array([7]))
    with pytest.raises(skyweave.InvalidInput, match="rename it"):
        sky.ingest("new", rows)

    receipt = sky.ingest("stars", rows, radius={"stars": 1})
    assert receipt.matches["stars"]["right_id"].to_pylist() == [1]
    assert sky.match("stars", "stars", 1).count() == 1
    answer = sky.sql("SELECT * FROM stars ORDER BY id").to_arrow()
    assert answer["id"].to_pylist() == [1, 7]
    assert answer[COLUMN.name].to_pylist() == [1.5, 1.5]
