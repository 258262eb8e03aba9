"""The trials that are quick, and need no root. `make audit` plays them all, with tight limits."""

import os
from contextlib import ExitStack
from unittest import mock

import pytest

from tests.audit.console import Console
from tests.audit.lasting.trial import NODES, OPTIONS, Limits, play
from tests.cluster.test_faulty_disks import build_faulty_disk
from tests.local_cluster import BINARY, Cluster

# The fault lasts until the trial is over, so a call that waits for it fails at any limit.
LIMITS = Limits(call=180, healing=300, fault=0)
TRIALS = [
    ("leader", "stuck disk", "busy"),
    ("node", "failing disk", "quiet"),
]


@pytest.mark.parametrize("trial", TRIALS, ids=", ".join)
def test_writes_queries_and_healing_go_on_beside_a_bad_disk(tmp_path, trial):
    with ExitStack() as stack:
        with mock.patch.dict(os.environ, LD_PRELOAD=str(build_faulty_disk(tmp_path))):
            options = f"--nodes={NODES}", "--gateways=3", *OPTIONS
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", *options))
        console = Console(BINARY, cluster.description["url"], cluster.description["token"])
        play(cluster, console, trial, LIMITS, seed=1)
