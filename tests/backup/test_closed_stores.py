"""A store that is restored, or gets a private table, is closed to the machine's other users."""

import os
import stat

import pytest

import skyweave
from tests.backup.commands import finish, start
from tests.backup.late_sender import admin_token
from tests.web.sites import serve

STAR = {"id": [1], "ra": [10.0], "dec": [20.0]}


def mode(path):
    return stat.S_IMODE(path.stat().st_mode)


@pytest.fixture
def store(tmp_path):
    usual = os.umask(0o022)
    with skyweave.open(tmp_path / "sky") as sky:
        sky.ingest("stars", STAR)
    yield tmp_path / "sky"
    os.umask(usual)


@pytest.mark.parametrize(
    ("umask", "before", "after"),
    [(0o022, None, 0o700), (0o002, None, 0o700), (0o022, 0o755, 0o700), (0o022, 0o2775, 0o2770)],
)
def test_a_restored_store_is_as_closed_as_a_back_up(store, tmp_path, umask, before, after):
    finish(start(store, "backup", vault := tmp_path / "vault"))
    os.umask(umask)
    restored = tmp_path / "restored"
    if before:
        restored.mkdir()
        restored.chmod(before)
    finish(start(restored, "restore", vault))
    assert mode(restored) == after


def test_a_restore_that_is_refused_closes_nothing(store, tmp_path):
    with skyweave.open(tmp_path / "other") as other:
        other.ingest("others", STAR)
    finish(start(tmp_path / "other", "backup", vault := tmp_path / "vault"))
    with start(store, "restore", vault) as refused:
        assert refused.wait()
    assert mode(store) == 0o755


@pytest.mark.parametrize(
    "make",
    [
        lambda sky, name: sky.ingest(name, STAR),
        lambda sky, name: sky.search("stars").save(name),
        lambda sky, name: (sky.search("stars").save("draft"), sky.rename("draft", name)),
    ],
    ids=["ingest", "save", "rename"],
)
def test_a_served_store_is_closed_by_its_first_private_table(store, tmp_path, make):
    token = admin_token(secrets := tmp_path / "secrets")
    with (
        serve(store, "--secrets", secrets) as served,
        skyweave.connect(served["url"], token) as sky,
    ):
        make(sky, "public")
        assert mode(store) == 0o755
        make(sky, "vera~first")
        assert mode(store) == 0o700
        store.chmod(0o750)
        make(sky, "vera~second")
        assert mode(store) == 0o750


def test_a_private_table_from_before_does_not_keep_a_served_store_open(store, tmp_path):
    with skyweave.open(store) as sky:
        sky.ingest("owner~notes", STAR)
    (store / "segments").rename(elsewhere := tmp_path / "other disk")
    (store / "segments").symlink_to(elsewhere)
    token = admin_token(secrets := tmp_path / "secrets")
    with (
        serve(store, "--secrets", secrets) as served,
        skyweave.connect(served["url"], token) as sky,
    ):
        sky.ingest("owner~notes", STAR)
    assert mode(store) == mode(elsewhere) == 0o700
