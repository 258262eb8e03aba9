"""Entries that commit 5727d02d wrote keep their verdicts. `old_verdicts.py` made the archive."""

import json
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pytest

import skyweave
from tests.backup.commands import run
from tests.backup.late_sender import admin_token
from tests.backup.old_verdicts import connect, listing, rows
from tests.cluster.test_moving_from_etcd import claimed_ports, started
from tests.web.sites import serve


def start(stack, folder, kind):
    """The address and the secrets of what was archived."""
    admin_token(secrets := folder / "cluster/secrets")
    if kind == "cluster":
        ports, record = stack.enter_context(claimed_ports()), folder / "cluster/cluster.json"
        text = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), record.read_text())
        record.write_text(text)
        return stack.enter_context(started(folder / "cluster")).description["url"], secrets
    store = folder / "store"
    if kind == "vault":
        run(store := folder / "copy", "restore", folder / "vault")
    return stack.enter_context(serve(store, "--secrets", secrets))["url"], secrets


@pytest.mark.parametrize("kind", ["store", "vault", "cluster"])
def test_old_entries_keep_their_verdicts_and_new_ones_get_todays(tmp_path, kind):
    archive = Path(__file__).with_name("verdicts-of-5727d02d.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    with ExitStack() as stack:
        url, secrets = start(stack, tmp_path, kind)
        operator = skyweave.connect(url, admin_token(secrets))
        vera, ben, eve, ada = (connect(url, secrets, of) for of in ("vera", "ben", "eve", "ada"))
        told = json.loads((tmp_path / "told.json").read_text())[kind]
        assert listing(operator) == told
        assert [len(operator.search(name).to_arrow()) for name in told] == [1210, 3000, 5, 1]
        assert len(vera.receipt("vera~sources", "over the quota").matches["vera~sources"]) == 10

        with pytest.raises(skyweave.Denied, match="quota"):
            vera.ingest("vera~sources", rows(1), associate=1)
        eve.ingest("eve~later", rows(1))
        with pytest.raises(skyweave.NotFound):
            ada.search("eve~later")

        (spoilt,) = (table for table in ben.catalogs() if table.name == "spoilt")
        assert spoilt.schema.names[-1] == "mag\ufffd\ufffd"
        streamed = pa.RecordBatchReader.from_stream(ben.search("spoilt")).read_all()
        assert streamed[-1].to_pylist() == [{"g\ufffd": 3}]
        vera.ingest("spoilt", rows(1).append_column("mag", [[3]]), evolve=True)
