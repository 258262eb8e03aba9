"""What an earlier build wrote still opens, with the same answers, keys and receipts.

Commit 5aa71dc made `written-by-5aa71dc.tar.xz`. It has a `store`, opened with `rows_per_cell=1000`
and filled by `history.live`, and a back-up of that in `vault`.
"""

import shutil
import subprocess
from pathlib import Path

import pytest

import skyweave
from tests.backup import history
from tests.backup.commands import run


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    """The version and the answers of the same history, lived by this build."""
    with skyweave.open(tmp_path_factory.mktemp("new")) as sky:
        version = history.live(sky)
        return version, history.answers(sky, version)


@pytest.fixture
def earlier(tmp_path):
    archive = Path(__file__).with_name("written-by-5aa71dc.tar.xz")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    return tmp_path


def assert_same_and_goes_on(store, expected):
    version, answers = expected
    with skyweave.open(store) as sky:
        assert history.answers(sky, version) == answers
        history.assert_goes_on_from(sky, version)
    with skyweave.open(store) as sky:
        assert history.answers(sky, version) == answers


def test_its_store_opens(earlier, expected):
    assert_same_and_goes_on(earlier / "store", expected)


def test_its_back_up_is_restored(earlier, expected):
    run(earlier / "copy", "restore", earlier / "vault")
    assert_same_and_goes_on(earlier / "copy", expected)


def test_its_place_takes_another_back_up(earlier, expected):
    run(earlier / "store", "backup", earlier / "vault")
    run(earlier / "copy", "restore", earlier / "vault")
    assert_same_and_goes_on(earlier / "copy", expected)


def test_its_packs_are_rewritten_so_that_they_say_whose_they_are(earlier):
    segments = earlier / "store" / "segments"
    shutil.copytree(segments, earlier / "before")
    skyweave.open(earlier / "store").close()
    formats = [
        {pack.read_bytes()[-2] for pack in folder.glob("*.pack")}
        for folder in (earlier / "before", segments)
    ]
    assert formats == [{2}, {3}]
