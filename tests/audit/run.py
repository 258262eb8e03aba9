"""One audited night: clients and a nemesis on a new cluster, and at last a reading of it all."""

from contextlib import suppress
from functools import partial

import numpy as np

from tests.audit.chores import BACK_UPS, EXPIRIES
from tests.audit.console import Console
from tests.audit.deployment import Deployment
from tests.audit.failing_disks import FAILING_DISKS, mounted_ext4
from tests.audit.faults import FAULTS
from tests.audit.floods import FEW_PLACES, FLOODS
from tests.audit.full_disks import FULL_DISKS, mounted
from tests.audit.load import Load
from tests.audit.nemesis import Nemesis, Stuck
from tests.audit.partitions import PARTITIONS
from tests.audit.record import Record
from tests.audit.staging import LONG_COLLECT_AFTER, STAGING
from tests.audit.strangers import STRANGERS
from tests.audit.workload import MARGIN_ARCSEC
from tests.local_cluster import BINARY, Cluster

# The steward is kept busy, and is quick to act on what the faults have left.
COLLECT_AFTER = "--collect-after=3"
OPTIONS = [
    "--rows-per-cell=200",
    f"--margin={MARGIN_ARCSEC}",
    "--repair-after=5",
    COLLECT_AFTER,
]
LOCAL = FAULTS | EXPIRIES | BACK_UPS | FULL_DISKS | FAILING_DISKS | FLOODS | STAGING | STRANGERS


def run_local(folder, seed, kinds, binary=BINARY, node_count=10):
    """The record of these faults, in this order. The seed fixes choices, but not their timing."""
    options = OPTIONS + [FEW_PLACES] * any(kind in FLOODS for kind in kinds)
    if any(kind in STAGING for kind in kinds):
        options[options.index(COLLECT_AFTER)] = LONG_COLLECT_AFTER
    with Cluster(folder, f"--nodes={node_count}", *options, binary=binary) as cluster:
        url, token = cluster.description["url"], cluster.description["token"]
        console = Console(binary, url, token, secrets=folder / "secrets")
        return _night(cluster, console, seed, [(kind, LOCAL[kind]) for kind in kinds])


def _run_on_own_disks(mount, folder, seed, kinds, binary=BINARY, node_count=10):
    with Cluster(folder, f"--nodes={node_count}", *OPTIONS, binary=binary) as cluster:
        processes = cluster.processes()
    with mount(processes):
        return run_local(folder, seed, kinds, binary, node_count)


run_on_small_disks = partial(_run_on_own_disks, mounted)
run_on_ext4 = partial(_run_on_own_disks, mounted_ext4)


def run_partitioned(folder, seed, kinds, binary=BINARY, node_count=10):
    with Deployment(folder, node_count, OPTIONS, binary) as cluster:
        return _night(cluster, cluster.console, seed, [(kind, PARTITIONS[kind]) for kind in kinds])


def _night(cluster, console, seed, faults):
    record, random = Record(), np.random.default_rng(seed)
    with record.noting_a_breakdown():
        with Load(console, record, random) as load, suppress(Stuck):
            nemesis = Nemesis(cluster, console, record, random, load.await_progress)
            for kind, fault in faults:
                nemesis.inflict(kind, fault)
        load.read_everything()
    return record
