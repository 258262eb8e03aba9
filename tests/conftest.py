"""The store that tests share. None may assume that it is empty, embedded or at some version."""

import itertools
import shutil
import uuid
from contextlib import contextmanager

import pytest
from xdist.scheduler import LoadFileScheduling

import skyweave
from tests.local_cluster import Cluster
from tests.untimed import is_untimed

pytest.register_assert_rewrite("tests.brute_force")

# The crowds are all confined to the same cores, and the tests of the HTTP port share their servers.
LONG_GROUPS = ("tests/sharing/", "tests/web/")


class ByGroup(LoadFileScheduling):
    """Gives each file or long group to one worker. xdist's group marks do nothing in pytest 9.2."""

    def _split_scope(self, nodeid):
        return next(filter(nodeid.startswith, LONG_GROUPS), super()._split_scope(nodeid))


def pytest_xdist_make_scheduler(config, log):
    return ByGroup(config, log)


def pytest_itemcollected(item):
    parameters = item.callspec.params if hasattr(item, "callspec") else {}
    if is_untimed(item.path, parameters, getattr(item, "fixturenames", ())):
        item.add_marker("untimed")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    Cluster.may_start = not item.get_closest_marker("untimed")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """The long groups begin first, so that the rest can run beside them."""
    items.sort(key=lambda item: not item.nodeid.startswith(LONG_GROUPS))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """A failure's report has the logs of the clusters that are up, for CI keeps no folder."""
    report = yield
    if report.failed:
        report.sections += [("Cluster", cluster.account()) for cluster in Cluster.all_up]
    return report


@pytest.fixture(scope="session")
def shared_folder(request, tmp_path_factory):
    """Lends a folder that outlasts a test, and empties it afterwards unless some test has failed.

    pytest would keep it to the end of the run, and an empty cluster takes over half a gigabyte.
    """

    @contextmanager
    def lend(name):
        yield (folder := tmp_path_factory.mktemp(name))
        if not request.session.testsfailed:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(exist_ok=True)  # No later store may get its path.

    return lend


@pytest.fixture(scope="session", params=["embedded", "cluster"])
def sky(request, shared_folder):
    # Cells this small put edges and margins through the middle of every test's rows.
    with shared_folder(request.param) as folder:
        if request.param == "embedded":
            with skyweave.open(folder, rows_per_cell=500) as sky:
                yield sky
        else:
            with Cluster(folder, "--nodes=6", "--rows-per-cell=500") as up, up.connect() as sky:
                yield sky


@pytest.fixture
def name():
    """A name that no catalog has."""
    return f"catalog_{uuid.uuid4().hex}"


@pytest.fixture(scope="session")
def stored(sky):
    """Stores tables as the batches of a new catalog, and returns its name."""
    prefix, numbers = f"stored_{uuid.uuid4().hex}", itertools.count()

    def store(*tables):
        name = f"{prefix}_{next(numbers)}"
        for table in tables:
            sky.ingest(name, table)
        return name

    return store


@pytest.fixture
def bucket(monkeypatch):
    """An empty bucket called `vault`, on a server that speaks S3."""
    import boto3
    from moto.server import ThreadedMotoServer

    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    settings = {
        "AWS_ENDPOINT_URL": "http://{}:{}".format(*server.get_host_and_port()),
        "AWS_METADATA_ENDPOINT": "http://{}:{}".format(*server.get_host_and_port()),
        "AWS_ALLOW_HTTP": "true",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
    }
    for name, value in settings.items():
        monkeypatch.setenv(name, value)
    bucket = boto3.resource("s3").create_bucket(Bucket="vault")
    yield bucket
    # Every server of a process keeps its objects in the same place.
    bucket.objects.delete()
    server.stop()
