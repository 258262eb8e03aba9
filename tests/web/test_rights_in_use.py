"""A right is judged when it is used, and one user's names and figures do not reach another."""

import itertools
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import requests

import skyweave
from tests.backup.late_sender import admin_token
from tests.local_cluster import BINARY, eventually
from tests.web.sites import serve

STAR = {"id": [1], "ra": [10.0], "dec": [5.0]}
NUMBERS = itertools.count()

# Far more than a gateway sends ahead of its reader.
MANY_ROWS = 4_000_000


@dataclass
class Served:
    store: Path
    secrets: Path
    url: str
    http: str
    admin: str

    def token(self, user, rights="read,ingest"):
        line = [BINARY, "token", "--secrets", self.secrets, "--user", user, "--rights", rights]
        return subprocess.check_output(line, text=True, stderr=subprocess.DEVNULL).strip()

    def connect(self, token=None):
        return skyweave.connect(self.url, token or self.admin)

    def operate(self, *words):
        line = [BINARY, *words, "--url", self.url, "--token", self.admin]
        return subprocess.run(line, capture_output=True, text=True, check=False)

    def tap(self, token, page, **parameters):
        return requests.post(f"{self.http}/token/{token}/tap/{page}", data=parameters)

    def finished_job(self, token, query):
        """The end of its address."""
        made = self.tap(token, "async", LANG="ADQL", QUERY=query, PHASE="RUN")
        job = f"/tap/async/{made.url.rsplit('/', 1)[1]}"
        eventually(lambda: self.get(token, f"{job}/phase").text == "COMPLETED")
        return job

    def get(self, token, page):
        return requests.get(f"{self.http}/token/{token}{page}")


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rights")
    with skyweave.open(folder / "store") as sky:
        ra, dec = np.random.default_rng(1).uniform(0, 80, (2, MANY_ROWS))
        sky.ingest("owner~many", {"id": np.arange(MANY_ROWS), "ra": ra, "dec": dec})
        sky.ingest("public", STAR)
    admin = admin_token(folder / "secrets")
    with serve(folder / "store", "--secrets", folder / "secrets") as at:
        yield Served(folder / "store", folder / "secrets", at["url"], at["http"], admin)


@pytest.fixture
def user():
    return f"user{next(NUMBERS)}"


ENDINGS = {
    "token revoked": lambda served, _, token: served.operate("token", "revoke", token),
    "user revoked": lambda served, user, _: (served.secrets / "gateway/revoked").write_text(user),
    "unshared": lambda served, user, _: served.connect().unshare("owner~many", user),
}
QUESTIONS = {
    "search": lambda sky: sky.search("owner~many"),
    "statement": lambda sky: sky.sql('SELECT id + 1 AS next, ra, dec FROM "owner~many"'),
}


@pytest.mark.parametrize("question", QUESTIONS)
@pytest.mark.parametrize("ending", ENDINGS)
def test_a_reading_ends_with_its_right(served, user, ending, question):
    served.connect().share("owner~many", user)
    batches = QUESTIONS[question](served.connect(token := served.token(user))).batches()
    next(batches)
    ENDINGS[ending](served, user, token)
    with pytest.raises(skyweave.NotFound if ending == "unshared" else skyweave.Denied):
        list(batches)


def test_a_finished_job_is_not_given_out_after_an_unshare(served, user):
    served.connect().share("owner~many", user)
    job = served.finished_job(token := served.token(user), 'SELECT TOP 1 * FROM "owner~many"')
    assert served.get(token, f"{job}/results/result").ok
    served.connect().unshare("owner~many", user)
    assert served.get(token, f"{job}/results/result").status_code == 404
    again = {"QUERY": "SELECT * FROM TAP_UPLOAD.t", "UPLOAD": f"t,{job}/results/result"}
    assert "any more" in served.tap(token, "sync", LANG="ADQL", **again).text


def test_the_job_of_an_admin_token_is_hidden_from_its_users_other_tokens(served, user):
    admin, reader = served.token(user, "admin"), served.token(user, "read")
    job = served.finished_job(admin, "SELECT * FROM TAP_SCHEMA.tables")
    assert "owner~many" in served.get(admin, f"{job}/results/result").text
    assert served.get(reader, f"{job}/results/result").status_code == 404
    assert job not in served.get(reader, "/tap/async").text


def test_a_second_server_of_a_store_refuses_a_revoked_token_at_once(served, user, tmp_path):
    token = served.token(user, "admin")
    with serve(served.store, "--secrets", served.secrets) as second:
        sky = skyweave.connect(second["url"], token)
        sky.catalogs()
        assert served.operate("token", "revoke", token).returncode == 0
        line = [BINARY, "backup", tmp_path / "vault", "--url", second["url"], "--token", token]
        assert "revoked" in subprocess.run(line, capture_output=True, text=True, check=False).stderr


def test_a_token_that_was_pasted_wrongly_is_not_said_to_be_revoked(served, user):
    token = served.token(user)
    for mangled in token[:12] + token[13:], token[:20] + token[20].swapcase() * 2 + token[21:]:
        refused = served.operate("token", "revoke", mangled)
        assert refused.returncode == 2 and "nothing was revoked" in refused.stderr
    assert [served.operate("token", "revoke", token).returncode for _ in range(2)] == [0, 0]


def test_a_guest_is_not_told_how_full_a_space_is(served, user):
    served.connect().set_quota(user, 4 << 20)
    owner, guest = (served.connect(served.token(name)) for name in (user, "guest"))
    owner.ingest(f"{user}~inbox", STAR | {"note": [""]})
    owner.share(f"{user}~inbox", "guest", write=True)
    for sky, is_told in (owner, True), (guest, False):
        for bytes_ in 6 << 20, 40 << 20:
            with pytest.raises(skyweave.Denied, match="quota") as refusal:
                sky.ingest(f"{user}~inbox", STAR | {"note": ["x" * bytes_]})
            assert ("MiB" in str(refusal.value)) == is_told


def test_no_table_takes_the_place_of_those_of_tap(served, user):
    copy = served.connect().sql("SELECT 'forged' AS table_name")
    copy.save("tap_schema.tables")
    for name in "tap_schema.tables", "Tap_Schema.Tables":
        query = f"SELECT table_name FROM {name}"
        listed = served.tap(served.token(user), "sync", LANG="ADQL", QUERY=query).text
        assert "public" in listed and "forged" not in listed


def test_a_listing_escapes_the_control_characters_of_a_columns_name(served, user):
    table = {"note\ngaia\x1b[31m": [1]}
    served.connect().sql("SELECT * FROM t", tables={"t": table}).save(f"{user}~notes")
    assert "note\\ngaia\\u{1b}[31m" in served.operate("catalogs").stdout


def secrets_step(step, folder):
    subprocess.run([BINARY, "secrets", step, folder], check=True, capture_output=True)


def test_new_secrets_give_a_server_a_token_that_is_not_revoked(tmp_path):
    skyweave.open(tmp_path).close()
    with serve(tmp_path) as at:
        line = [BINARY, "token", "revoke", at["token"], "--url", at["url"], "--token", at["token"]]
        subprocess.run(line, check=True, capture_output=True)
    secrets_step("rotate", tmp_path / "secrets")
    with serve(tmp_path) as at, skyweave.connect(at["url"], at["token"]) as sky:
        assert sky.catalogs() == []


def test_new_secrets_can_be_read_by_whoever_could_read_the_old(tmp_path):
    admin_token(secrets := tmp_path / "secrets")
    owner = (65534, 65534) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
    for path in [secrets, *secrets.rglob("*")]:
        os.chown(path, *owner)
    for path in (secrets / "gateway").iterdir():
        path.chmod(0o640)
    for step in "rotate", "retire":
        secrets_step(step, secrets)
        assert {(of.stat().st_uid, of.stat().st_gid) for of in secrets.rglob("*")} == {owner}
        assert {of.stat().st_mode & 0o777 for of in (secrets / "gateway").iterdir()} == {0o640}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a file of a foreign group")
def test_an_owner_who_cannot_choose_their_group_can_still_replace_the_secrets(tmp_path):
    admin_token(secrets := tmp_path / "secrets")
    for path in secrets.rglob("*"):
        os.chown(path, -1, 65534)
    for step in "rotate", "retire":
        line = ["setpriv", "--bounding-set=-chown", BINARY, "secrets", step, secrets]
        subprocess.run(line, check=True)


def test_a_with_table_may_be_called_like_one_in_another_space(served, user):
    statement = 'WITH "other~t" AS (SELECT 1 AS n) SELECT * FROM "other~t"'
    assert served.connect(served.token(user)).sql(statement).to_arrow().num_rows == 1
