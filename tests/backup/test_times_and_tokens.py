"""What a restore does to times, retentions and revoked tokens."""

import subprocess
import time

import pytest

import skyweave
from tests.backup.commands import NOT_FOUND, refusal, run
from tests.backup.late_sender import admin_token
from tests.local_cluster import BINARY, eventually
from tests.test_times import SECOND, ids, now, star
from tests.web.sites import serve


def test_a_time_after_the_back_up_is_refused_until_the_restore(tmp_path):
    with skyweave.open(tmp_path / "lost") as sky:
        sky.ingest("stars", star(0))
        kept = now()
        run(tmp_path / "lost", "backup", tmp_path / "vault")
        sky.ingest("stars", star(1))
        lost = sky.batches("stars")[-1].time
    # A store that is restored from the restored one remembers too.
    for source, target in ("vault", "first"), ("first-vault", "second"):
        run(tmp_path / target, "restore", tmp_path / source)
        with skyweave.open(tmp_path / target) as sky:
            assert ids(sky.search("stars", at=kept)) == ids(sky.search("stars", at=now())) == [0]
            with pytest.raises(skyweave.NotFound, match="restored"):
                sky.search("stars", at=lost)
        run(tmp_path / target, "backup", tmp_path / f"{target}-vault")


def test_a_back_up_is_chosen_by_a_time(tmp_path):
    moments = [now()]
    with skyweave.open(tmp_path / "store") as sky:
        for number in range(3):
            sky.ingest("stars", star(number))
            run(tmp_path / "store", "backup", tmp_path / "vault")
            moments.append(now())
    refusal(NOT_FOUND, tmp_path / "0", "restore", tmp_path / "vault", f"--at={moments[0]}")
    for version in 1, 2, 3:
        line = ["restore", tmp_path / "vault", f"--at={moments[version]}"]
        assert run(tmp_path / str(version), *line) == {"version": version}


@pytest.mark.parametrize(
    "use",
    [lambda sky: sky.ingest("stars", star(1)), lambda sky: sky.retain("stars", days=SECOND)],
    ids=["batch", "retain"],
)
def test_batches_that_are_too_old_when_they_are_restored_stay_until_the_catalog_is_used(
    tmp_path, use
):
    with skyweave.open(tmp_path / "lost") as sky:
        sky.ingest("stars", star(0))
        version = sky.retain("stars", days=0.1 * SECOND)
    # A copy retracts nothing, so this back-up has the batch however long it takes to begin.
    subprocess.run(["cp", "-r", tmp_path / "lost", tmp_path / "copy"], check=True)
    run(tmp_path / "copy", "backup", tmp_path / "vault")
    time.sleep(0.1)
    run(tmp_path / "new", "restore", tmp_path / "vault")
    with skyweave.open(tmp_path / "new") as sky:
        assert (ids(sky.search("stars")), sky.search("stars").version) == ([0], version)
        use(sky)
        eventually(lambda: 0 not in ids(sky.search("stars")))


@pytest.mark.parametrize("is_in_a_later_back_up", [True, False])
def test_a_token_that_was_revoked_after_the_back_up_stays_revoked(tmp_path, is_in_a_later_back_up):
    secrets, vault = tmp_path / "secrets", tmp_path / "vault"
    operator, leaked = admin_token(secrets), admin_token(secrets)

    def operate(server, *words):
        line = [BINARY, *words, "--url", server["url"], "--token", operator]
        subprocess.run(line, check=True, capture_output=True)

    with skyweave.open(tmp_path / "lost") as sky:
        sky.ingest("stars", star(0))
    run(tmp_path / "lost", "backup", vault)
    skyweave.open(tmp_path / "new").close()
    if is_in_a_later_back_up:
        with serve(tmp_path / "lost", "--secrets", secrets) as server:
            operate(server, "token", "revoke", leaked)
            operate(server, "backup", vault)
    with serve(tmp_path / "new", "--secrets", secrets) as server:
        if not is_in_a_later_back_up:
            operate(server, "token", "revoke", leaked)
        operate(server, "restore", vault, "--at=1")
        assert skyweave.connect(server["url"], operator).search("stars").count() == 1
        with pytest.raises(skyweave.Denied, match="revoked"):
            skyweave.connect(server["url"], leaked).search("stars").count()
