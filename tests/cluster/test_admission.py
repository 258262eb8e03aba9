"""A batch gets the same verdict by every route, and from a gateway that is behind."""

import itertools
import os
from contextlib import ExitStack
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from skyweave import Denied, InvalidInput, Match
from tests.flight_sql.conftest import addresses
from tests.local_cluster import Cluster, eventually

MIB, NUMBERS = 1 << 20, itertools.count()
# The rows and the options that send a batch by each route.
ROUTES = {
    "grouped": (20, {}),
    "relayed": (2000, {}),
    "direct": (2000, {}),
    "in parts": (20, {"part": (0, 1)}),
    "with objects": (20, {"associate": 1}),
    "large with objects": (2000, {"associate": 1}),
    "embedded": (20, {}),
}


@pytest.fixture(scope="module")
def cluster(shared_folder):
    with shared_folder("admission") as folder, Cluster(folder, "--nodes=5", "--gateways=2") as up:
        yield up


class Sender:
    """Sends to a new private catalog by one route. The `operator` calls another gateway."""

    def __init__(self, route, connect, operator, user):
        self.route, self.connect, self.operator, self.user = route, connect, operator, user
        self.sky, self.catalog = connect(), f"{user}~stars"
        self.count, self.options = ROUTES[route]

    def rows(self, **changed):
        ra, dec = np.random.default_rng(next(NUMBERS)).uniform(30, 30.2, (2, self.count))
        columns = {"pmra": 1.0, "pmdec": 1.0, "ref_epoch": 2016.0, "flux": 1.0, "cutout": b""}
        table = {"id": np.arange(self.count), "ra": ra, "dec": dec}
        table |= {name: [value] * self.count for name, value in columns.items()}
        return pa.table(table | changed)

    def send(self, table, sky=None, **options):
        # A connection's first batch is relayed, for it has no links to the nodes yet.
        sky = sky or (self.connect() if self.route == "relayed" else self.sky)
        return sky.ingest(self.catalog, table, key=str(next(NUMBERS)), **self.options, **options)

    def assert_refused(self, table, error, why):
        before = self.operator.search(self.catalog).count()
        with pytest.raises(error, match=why):
            self.send(table)
        assert self.operator.search(self.catalog).count() == before


@pytest.fixture(params=ROUTES)
def sender(request, cluster, tmp_path):
    route, user = request.param, f"user{next(NUMBERS)}"
    with ExitStack() as stack:
        if route == "embedded":
            opening = as_operator = partial(skyweave.open, tmp_path)
        else:
            near, far = addresses(cluster)
            as_operator = partial(skyweave.connect, near, cluster.description["token"])
            opening = partial(skyweave.connect, far, cluster.token(user, "read,ingest"))
        operator = stack.enter_context(as_operator())
        sender = Sender(route, lambda: stack.enter_context(opening()), operator, user)
        eventually(lambda: ("route" in sender.send(sender.rows()).timings) == (route == "direct"))
        yield sender


def test_a_row_without_an_epoch_is_refused_once_epochs_are_declared(sender):
    sender.send(sender.rows(), sender.operator, epoch="ref_epoch")
    epochs = [2016.0] * (sender.count - 1) + [None]
    sender.assert_refused(sender.rows(ref_epoch=epochs), InvalidInput, "ref_epoch")
    sender.send(sender.rows())


def test_a_row_off_the_sky_is_refused(sender):
    sender.assert_refused(sender.rows(dec=[91.0] * sender.count), InvalidInput, "declination")


def test_a_batch_is_not_judged_by_a_dropped_catalog(sender):
    long_ids = sender.rows(flux=[5853498713190525697] * sender.count)
    sender.assert_refused(long_ids, InvalidInput, "2\\^53")
    sender.operator.drop(sender.catalog)
    assert sender.send(long_ids).rows == sender.count


@pytest.mark.parametrize("sender", [of for of in ROUTES if of != "in parts"], indirect=True)
def test_a_match_may_ask_for_a_column_that_has_just_been_added(sender):
    gaia, table = f"{sender.user}_gaia", sender.rows()
    sender.sky.ingest(gaia, table[:1], key="old")
    release = table[:1].append_column("rv", [[12.5]])
    sender.operator.ingest(gaia, release, replaces="old", evolve=True)
    receipt = sender.send(table, match={gaia: Match(0.001, columns=["right_rv"])})
    assert receipt.matches[gaia]["right_rv"].to_pylist() == [12.5]


@pytest.mark.parametrize("sender", [of for of in ROUTES if of != "embedded"], indirect=True)
def test_a_batch_that_does_not_fit_is_denied_until_the_quota_is_raised(sender):
    def with_cutouts(size):
        return sender.rows(cutout=[os.urandom(size // sender.count) for _ in range(sender.count)])

    sender.send(with_cutouts(5 * MIB))
    sender.operator.set_quota(sender.user, sender.sky.space().used_bytes + MIB // 10)
    table = with_cutouts(MIB // 2 if sender.count < 1000 else 2 * MIB)
    sender.assert_refused(table, Denied, "quota")
    sender.operator.set_quota(sender.user, 100 * MIB)
    sender.send(table)


@pytest.mark.parametrize("sender", [of for of in ROUTES if of != "embedded"], indirect=True)
def test_a_batch_is_charged_for_its_own_rows_and_its_retraction_frees_just_that(sender):
    def send_to_a_corner(size):
        """Four cells meet there, so each row is in three margins."""
        cutouts = [os.urandom(size // sender.count) for _ in range(sender.count)]
        offsets = np.linspace(0, 1e-5, sender.count)
        before = shown_bytes()
        receipt = sender.send(sender.rows(ra=45 + offsets, dec=offsets, cutout=cutouts))
        return receipt.key, shown_bytes() - before

    def shown_bytes():
        return next(of.bytes for of in sender.sky.catalogs() if of.name == sender.catalog)

    send_to_a_corner(5 * MIB)
    sizes = 600_000, 6000
    for size, (key, charged) in zip(sizes, list(map(send_to_a_corner, sizes)), strict=True):
        assert size <= charged < size + 120 * sender.count
        before = shown_bytes()
        sender.sky.retract(sender.catalog, key)
        assert before - shown_bytes() == charged


def test_retracting_wide_rows_frees_their_room(cluster):
    def rows(count, width):
        place = {"ra": np.linspace(1, 2, count), "dec": np.zeros(count)}
        return {"id": range(count), **place, "cutout": [os.urandom(width) for _ in range(count)]}

    with skyweave.connect(cluster.description["url"], cluster.token("ben", "read,ingest")) as sky:
        sky.ingest("ben~alerts", pa.table(rows(5000, 0) | {"dec": np.full(5000, -60.0)}))
        sky.ingest("ben~alerts", pa.table(rows(100, 100_000)), key="wide")
        assert sky.space().used_bytes > 9 * MIB
        sky.retract("ben~alerts", "wide")
        assert sky.space().used_bytes == 4 * MIB


def test_small_batches_of_unlike_widths_are_each_charged_their_own_bytes(cluster):
    def rows(count, width):
        place = {"ra": np.linspace(1, 1.01, count), "dec": np.ones(count)}
        cutouts = [os.urandom(width) for _ in range(count)]
        return pa.table({"id": range(count), **place, "cutout": cutouts})

    token, operator = cluster.token("ada", "read,ingest"), cluster.connect()
    with operator, skyweave.connect(addresses(cluster)[0], token) as sky:
        sky.ingest("ada~alerts", rows(5, MIB))
        operator.set_quota("ada", sky.space().used_bytes + MIB // 2)
        batches = [rows(1, 600_000), rows(200, 0)] * 15
        sent = [sky.submit("ada~alerts", of, key=str(next(NUMBERS))) for of in batches]
        assert [type(each.exception()) for each in sent] == [Denied, type(None)] * 15


def test_a_load_that_began_before_epochs_were_declared_is_checked_from_then_on(cluster, name):
    def star(epoch):
        position = {"id": [1, 2], "ra": [10.0] * 2, "dec": [20.0] * 2}
        return position | {"pmra": [1.0] * 2, "pmdec": [1.0] * 2, "ref_epoch": [2016.0, epoch]}

    with cluster.connect() as sky:
        sky.ingest(name, star(2016.0))
        sky.ingest(name, star(2016.0), key="load", part=(0, 2))
        sky.ingest(name, star(2016.0), epoch="ref_epoch")
        with pytest.raises(InvalidInput, match="ref_epoch"):
            sky.ingest(name, star(None), key="load", part=(1, 2))
        for index in 1, 0, 1:
            assert not sky.ingest(name, star(2016.0), key="load", part=(index, 2)).parts_awaited
        assert sky.search(name).count() == 8
