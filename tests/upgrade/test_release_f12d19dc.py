"""What release 0.6 stored gives the answers that it gave, before and after its upgrade is finished.

`make_archive.py` made the archive, and describes it.
"""

import json
import subprocess

import pytest

from tests.backup.commands import run
from tests.backup.late_sender import admin_token
from tests.local_cluster import BINARY, eventually
from tests.upgrade import changes
from tests.upgrade.test_release_1bbd0934 import (
    assert_goes_on,
    assert_is_as_told,
    night_of,
    revived,
    served,
    unpacked,
    users,
)


@pytest.fixture
def told(tmp_path):
    return unpacked("f12d19dc", tmp_path)


def upgrade(word, url, folder):
    token = admin_token(folder / "cluster/secrets")
    line = [BINARY, "upgrade", word, "--json", "--url", url, "--token", token]
    return json.loads(subprocess.run(line, capture_output=True, check=False).stdout or "{}")


def assert_is_whole(url, folder, told, night):
    everyone, secrets = users(url, folder), folder / "cluster/secrets"
    assert_is_as_told(everyone, told, night)
    assert changes.answers(everyone[0], url, secrets, told["changed"]) == told["changes"]


def assert_lives_on(url, folder, told, night, **options):
    assert_goes_on(everyone := users(url, folder), told, night, **options)
    changes.assert_go_on(everyone[0])


def assert_outlasts_the_finish(url, folder, told):
    assert upgrade("status", url, folder)["level"] == 1
    assert_is_whole(url, folder, told, night_of(told))
    eventually(lambda: upgrade("finish", url, folder).get("level") == 2)
    assert_is_whole(url, folder, told, night_of(told))
    assert_lives_on(url, folder, told, night_of(told))


def test_its_store(told, tmp_path):
    with served(tmp_path / "store", tmp_path) as server:
        assert_outlasts_the_finish(server["url"], tmp_path, told["store"])


def test_its_store_goes_on_though_the_upgrade_is_never_finished(told, tmp_path):
    with served(tmp_path / "store", tmp_path) as server:
        assert_lives_on(server["url"], tmp_path, told["store"], night_of(told["store"]))
        assert upgrade("status", server["url"], tmp_path)["level"] == 1


def test_its_cluster(told, tmp_path):
    with revived(tmp_path / "cluster") as cluster:
        assert_outlasts_the_finish(cluster.description["url"], tmp_path, told["cluster"])


def test_its_back_up(told, tmp_path):
    told, night = told["store"], night_of(told["store"], told["store"]["backed up"])
    run(tmp_path / "copy", "restore", tmp_path / "vault")
    with served(tmp_path / "copy", tmp_path) as server:
        assert_is_whole(server["url"], tmp_path, told, night)
        assert_lives_on(server["url"], tmp_path, told, night, has_the_load=False)


def test_its_store_is_backed_up_beside_its_old_back_up(told, tmp_path):
    run(tmp_path / "store", "backup", tmp_path / "vault")
    run(tmp_path / "copy", "restore", tmp_path / "vault")
    with served(tmp_path / "copy", tmp_path) as server:
        assert_is_whole(server["url"], tmp_path, told["store"], night_of(told["store"]))
