"""A restored store never uses the number of a version that was lost, and refuses to read one."""

import re

import pytest

import skyweave
from tests.backup.commands import run
from tests.local_cluster import Cluster


def send(sky, key):
    return sky.ingest("night", {"id": [key], "ra": [10.0], "dec": [5.0]}, key=key).version


def ids(sky, at):
    return sorted(sky.search("night", at=at).to_arrow()["id"].to_pylist())


def assert_is_lost(sky, version, restored):
    target = "version" if version < 10**12 else "the last version that you saw, up to"
    for ask in [
        lambda: next(sky.follow("night", since=version, timeout=60)),
        lambda: sky.batches("night", since=version),
        lambda: sky.search("night", at=version).count(),
        lambda: sky.sql("SELECT count(*) FROM night", at=version).to_arrow(),
    ]:
        with pytest.raises(skyweave.NotFound, match=f"restored .* go back to {target} {restored}$"):
            ask()


@pytest.fixture
def vault(tmp_path):
    """A back-up of version 1, of a store that went on to version 3."""
    with skyweave.open(tmp_path / "sky") as sky:
        send(sky, "first")
        run(tmp_path / "sky", "backup", tmp_path / "vault")
        assert [send(sky, "lost-0"), send(sky, "lost-1")] == [2, 3]
    return tmp_path / "vault"


def check_restored(sky):
    assert sky.search("night").version == 1
    assert_is_lost(sky, 3, restored=1)
    first, *later = (send(sky, f"new-{number}") for number in range(3))
    assert later == [first + 1, first + 2] and first < 2**53
    for lost in 2, 3, first - 2:
        assert_is_lost(sky, lost, restored=1)
    for since in 1, first - 1:
        assert next(sky.follow("night", since=since, timeout=60)).key == "new-0"
        assert ids(sky, at=since) == ["first"]
    assert ids(sky, at=first) == ["first", "new-0"]
    with pytest.raises(skyweave.NotFound, match="restored"):
        sky.expire(before=3)
    sky.expire(before=first + 1)
    assert_is_lost(sky, 3, restored=1)
    assert [batch.version for batch in sky.batches("night", since=1)] == [first, *later]


def test_a_restored_store_refuses_the_versions_that_were_lost(vault, tmp_path):
    assert run(tmp_path / "restored", "restore", vault) == {"version": 1}
    with skyweave.open(tmp_path / "restored") as sky:
        check_restored(sky)


def test_so_does_a_restored_cluster(vault, tmp_path):
    with Cluster(tmp_path / "cluster") as cluster, cluster.connect() as sky:
        run(cluster, "restore", vault)
        check_restored(sky)


def test_a_second_restore_refuses_the_versions_of_the_first(vault, tmp_path):
    run(tmp_path / "one", "restore", vault)
    run(tmp_path / "other", "restore", vault)
    with skyweave.open(tmp_path / "one") as one, skyweave.open(tmp_path / "other") as other:
        theirs, ours = send(one, "theirs"), send(other, "ours")
        assert theirs < ours
        assert_is_lost(other, theirs, restored=1)
    # To repeat a restore changes nothing.
    run(tmp_path / "one", "restore", vault)
    with skyweave.open(tmp_path / "one") as one:
        assert send(one, "next") == theirs + 1


def test_a_consumer_that_does_as_it_is_told_misses_nothing_if_a_newer_back_up_follows_an_older(
    tmp_path,
):
    handled, since = {}, 0

    def consume(sky, last):
        nonlocal handled, since
        while since != last:
            try:
                change = next(sky.follow("night", since=since, timeout=60))
                since, handled[change.version] = change.version, change.key
            except skyweave.NotFound as refusal:
                exactly, most = re.search(r"go back to (version )?\D*(\d+)$", str(refusal)).groups()
                handled = {version: key for version, key in handled.items() if version <= int(most)}
                since = int(most) if exactly else max(handled)

    with skyweave.open(tmp_path / "sky") as sky:
        for key in "abcd":
            consume(sky, send(sky, key))
            run(tmp_path / "sky", "backup", tmp_path / "vault")
    for name, at, kept in ("older", "1", "a"), ("newer", "4", "abcd"):
        run(tmp_path / name, "restore", tmp_path / "vault", "--at", at)
        with skyweave.open(tmp_path / name) as sky:
            consume(sky, send(sky, name))
        assert list(handled.values()) == [*kept, name]


def test_lost_versions_stay_lost_through_a_further_restore(vault, tmp_path):
    run(tmp_path / "once", "restore", vault)
    with skyweave.open(tmp_path / "once") as sky:
        retraction = sky.retract("night", "first")
        kept = send(sky, "kept")
    run(tmp_path / "once", "backup", tmp_path / "second vault")
    with skyweave.open(tmp_path / "once") as sky:
        lost = send(sky, "lost again")
    run(tmp_path / "twice", "restore", tmp_path / "second vault")
    with skyweave.open(tmp_path / "twice") as sky:
        assert send(sky, "new") > lost
        assert_is_lost(sky, 2, restored=1)
        assert_is_lost(sky, lost, restored=kept)
        assert [ids(sky, at) for at in (1, retraction - 1, retraction)] == [["first"]] * 2 + [[]]
