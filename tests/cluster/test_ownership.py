"""Three users try every entrance, and none reads, changes or learns of what is not theirs."""

import base64
import hmac
import itertools
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial

import pytest
import requests
from adbc_driver_flightsql import dbapi

import skyweave
from skyweave import EVERYONE, Conflict, Denied, NotFound
from tests.audit.relay import Relay
from tests.flight_sql.conftest import addresses, bearing
from tests.local_cluster import BINARY, Cluster, eventually
from tests.skies import crowds, with_column

STARS = crowds(1, rows=50)
VISIT = crowds(2, rows=12_000, first_id=10_000, spread_arcsec=60)

# Whoever sees one of these has learned of a private table's rows, columns or keys.
ID, COLUMN, KEY = "777000777", "hush_hush", "key-of-the-night"
PRIVATE = {"id": [int(ID)], "ra": [123.4], "dec": [56.7], COLUMN: [1.0]}
NEARBY = {"id": [1], "ra": [123.4], "dec": [56.7]}
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def cluster(shared_folder):
    options = "--nodes=5", "--anonymous-read"
    with shared_folder("ownership") as folder, Cluster(folder, *options) as cluster:
        with cluster.connect() as sky:
            sky.ingest("gaia", STARS, key="dr3")
        yield cluster


class User:
    """The holder of a token, who calls one gateway. An owner calls another than everybody else."""

    def __init__(self, cluster, name, rights, *options, gateway=-1):
        self.name, self.token = name, cluster.token(name, rights, *options)
        self.url = addresses(cluster)[gateway]
        self.http = cluster.processes(role="gateway")[gateway]["http"]
        self.sky = skyweave.connect(self.url, token=self.token)

    def command(self, *arguments):
        line = [BINARY, *arguments, "--url", self.url, "--token", self.token]
        return subprocess.run(line, capture_output=True, text=True)

    def flight_sql(self, ask):
        with dbapi.connect(self.url, db_kwargs=bearing(self.token), autocommit=True) as connection:
            try:
                return str(ask(connection))
            except dbapi.Error as error:
                return str(error)

    def request(self, path, method="GET", **parameters):
        with requests.Session() as session:
            session.trust_env, session.auth = False, self.token and ("", self.token)
            return session.request(method, self.http + path, params=parameters)

    def adql(self, query, path="/tap/sync", **more):
        return self.request(path, LANG="ADQL", QUERY=query, **more)

    def job(self, query):
        """The path of a job that has ended."""
        job = self.adql(query, "/tap/async", method="POST", PHASE="RUN").url.removeprefix(self.http)
        eventually(lambda: self.request(f"{job}/phase").text in ("COMPLETED", "ERROR"))
        return job

    def readings(self, table):
        """What each entrance says when it is asked for `table`."""
        sky, select = self.sky, f'SELECT * FROM "{table}"'

        def fetch(connection):
            with connection.cursor() as cursor:
                cursor.execute(select)
                return cursor.fetchall()

        def command(*arguments):
            ended = self.command(*arguments)
            return ended.returncode, ended.stdout, ended.stderr

        pairs = {"left": table, "right": "gaia", "radius_arcsec": 600, "find": "all"}
        xmatch = {"cat1": table, "cat2": "gaia", "distMaxArcsec": 180, "RESPONSEFORMAT": "csv"}
        asks = {
            "search": lambda: sky.search(table).to_arrow(),
            "batch": lambda: sky.search(table, batch=KEY).to_arrow(),
            "match": lambda: sky.match(NEARBY, table, 1).to_arrow(),
            "group": lambda: sky.group(table, 1).to_arrow(),
            "sql": lambda: sky.sql(select).to_arrow(),
            "subquery": lambda: sky.sql(f'SELECT (SELECT max(id) FROM "{table}") AS n').to_arrow(),
            "receipt": lambda: sky.receipt(table, KEY).key,
            "batches": lambda: sky.batches(table),
            "follow": lambda: next(iter(sky.follow(table, since=0))),
            "command": lambda: command("search", table),
            "flight sql": lambda: self.flight_sql(fetch),
            "tap": lambda: self.adql(select).text,
            "job": lambda: self.request(f"{self.job(select)}/results/result").text,
            "tap table": lambda: self.request(f'/tap/tables/"{table}"').text,
            "cone": lambda: self.request(f"/scs/{table}", RA=123.4, DEC=56.7, SR=1).text,
            "xmatch": lambda: self.request("/xmatch/api/v1/sync", REQUEST="xmatch", **xmatch).text,
            "console": lambda: self.request("/console/pairs", **pairs).text,
        }
        return {entrance: outcome(ask) for entrance, ask in asks.items()}

    def listings(self):
        """What each entrance says when it is asked what there is."""
        sky = self.sky
        asks = {
            "catalogs": sky.catalogs,
            "schema": lambda: (
                sky.sql("SELECT * FROM information_schema.tables").to_arrow().to_pylist()
            ),
            "command": lambda: (ended := self.command("catalogs")).stdout + ended.stderr,
            "flight sql": lambda: self.flight_sql(
                lambda connection: connection.adbc_get_objects().read_all().to_pylist()
            ),
            "vosi": lambda: self.request("/tap/tables").text,
            "tap": lambda: self.adql("SELECT * FROM TAP_SCHEMA.tables").text,
            "xmatch": lambda: (
                self.request(
                    "/xmatch/api/v1/sync/tables", action="getVizieRTableNames", RESPONSEFORMAT="txt"
                ).text
            ),
            "overview": lambda: self.request("/console/overview").text,
            "visits": lambda: self.request("/console/visits").text,
        }
        return {entrance: outcome(ask) for entrance, ask in asks.items()}

    def asides(self):
        """Other replies in which a name might slip out."""
        asks = [
            lambda: self.sky.search("nothing"),
            lambda: self.sky.sql("SELECT * FROM nothing"),
            lambda: self.sky.batches("nothing"),
            lambda: self.sky.retract("nothing", "k"),
            lambda: self.sky.ingest("nothing", NEARBY, match="nothing_either", radius=1),
            lambda: self.request("/console/cells", catalog="nothing").text,
            lambda: self.request("/metrics").text + self.request("/tap/examples").text,
            lambda: self.command("health").stderr,
        ]
        return " ".join(map(outcome, asks))

    def assert_sees(self, table):
        for entrance, reply in self.readings(table).items():
            assert any(secret in reply for secret in (ID, COLUMN, KEY)), (entrance, reply)
        # The console's summary is kept for a second or more.
        eventually(lambda: table in self.request("/console/overview").text)
        for entrance, reply in self.listings().items():
            assert table in reply, (entrance, reply)
        assert self.request("/console/cells", catalog=table).ok

    def assert_cannot_tell_from_nothing(self, table):
        absent = self.readings(f"{table}_not")
        for entrance, reply in self.readings(table).items():
            assert reply == absent[entrance].replace(f"{table}_not", table), entrance
        for entrance, reply in self.listings().items():
            assert "gaia" in reply and table not in reply, entrance
        assert table not in self.asides()
        for page in "cells", "counts":
            assert self.request(f"/console/{page}", catalog=table).status_code == 404
        with pytest.raises(NotFound):
            self.sky.search(table)

    def assert_cannot_change(self, table, rows, key, error):
        sky = self.sky
        for change in [
            lambda: sky.ingest(table, rows),
            lambda: sky.ingest(table, rows, key=key),
            lambda: sky.ingest(table, rows, evolve=True),
            lambda: sky.ingest(table, rows, key="load", part=(0, 2)),
            lambda: sky.submit(table, rows, replaces=key).result(),
            lambda: sky.retract(table, key),
        ]:
            with pytest.raises(error):
                change()
        self.assert_cannot_manage(table, error)

    def assert_cannot_manage(self, table, error):
        for change in [
            lambda: self.sky.drop(table),
            lambda: self.sky.share(table, "eve", write=True),
            lambda: self.sky.transfer(table, self.name),
            lambda: self.sky.rename(table, f"{self.name}~taken"),
        ]:
            with pytest.raises(error):
                change()


def outcome(ask):
    try:
        return str(ask())
    except skyweave.Error as error:
        return f"{type(error).__name__}: {error}"


@pytest.fixture
def users(cluster):
    """An owner, another who may ingest too, and one who may only read."""
    number = next(NUMBERS)
    vera = User(cluster, f"vera{number}", "read,ingest", gateway=0)
    return vera, User(cluster, f"ada{number}", "read,ingest"), User(cluster, f"max{number}", "read")


def test_three_users_go_through_every_entrance(cluster, users):
    vera, ada, reader = users
    table = f"{vera.name}~candidates"
    version = vera.sky.ingest(table, PRIVATE, key=KEY).version
    vera.assert_sees(table)
    User(cluster, "operator", "admin").assert_sees(table)
    ada.assert_cannot_tell_from_nothing(table)
    ada.assert_cannot_change(table, PRIVATE, KEY, NotFound)
    with pytest.raises(NotFound):
        ada.sky.ingest(f"{ada.name}~probe", NEARBY, match={table: skyweave.Match(1, columns="*")})

    assert vera.command("share", table, ada.name).returncode == 0
    ada.assert_sees(table)
    ada.assert_cannot_change(table, PRIVATE, KEY, Denied)
    reader.assert_cannot_tell_from_nothing(table)
    assert reader.request(ada.job(f'SELECT * FROM "{table}"')).status_code == 404

    held = ada.sky.sql(f'SELECT * FROM "{table}"')
    vera.sky.unshare(table, ada.name)
    for read in held.to_arrow, lambda: ada.sky.search(table, at=version):
        with pytest.raises(NotFound):
            read()

    anonymous = User(cluster, "nobody", "read")
    anonymous.token = None
    assert ID not in anonymous.adql(f'SELECT * FROM "{table}"').text
    vera.sky.share(table, EVERYONE)
    reader.assert_sees(table)
    assert ID in anonymous.adql(f'SELECT * FROM "{table}"').text


def test_a_receipt_has_no_table_that_its_reader_may_not_see(users):
    vera, ada, _ = users
    table, night = f"{vera.name}~targets", f"night_of_{vera.name}"
    vera.sky.ingest(table, PRIVATE)
    sent = vera.sky.ingest(night, NEARBY, key="k", match=[table, "gaia"], radius=1)
    assert sent.matches[table]["right_id"].to_pylist() == [int(ID)]
    vera.sky.share(night, ada.name, write=True)
    assert list(ada.sky.receipt(night, "k").matches) == ["gaia"]
    assert table not in ada.sky.ingest(night, NEARBY, key="k").matches


def test_a_catalogs_objects_are_shared_with_it(cluster, users):
    vera, ada, _ = users
    table = f"{vera.name}~detections"
    vera.sky.ingest(table, NEARBY, associate=1)
    with pytest.raises(NotFound):
        ada.sky.search(f"{table}@objects")
    assert table not in str(ada.listings()) + ada.asides()
    vera.sky.share(table, ada.name)
    limited = User(cluster, ada.name, "read", f"--catalogs={table}")
    assert limited.sky.sql(f'SELECT * FROM "{table}@objects"').count() == 1

    night = f"night_of_{vera.name}"
    vera.sky.ingest(night, NEARBY, associate=1)
    with pytest.raises(Denied):
        ada.sky.ingest(night, NEARBY | {"ra": [7.0]}, associate=1)
    assert ada.sky.search(f"{night}@objects").count() == 1


def test_a_grant_is_not_for_an_earlier_or_a_later_table_of_the_name(users):
    vera, ada, _ = users
    table = f"{vera.name}~draft"
    first = vera.sky.ingest(table, PRIVATE, key=KEY).version
    ada.sky.ingest(f"{ada.name}~then", NEARBY, key="then")
    vera.sky.drop(table)
    vera.sky.ingest(table, NEARBY)
    vera.sky.share(table, ada.name)
    assert ada.sky.search(table).count() == 1
    for wanted in skyweave.Match(1, columns="*"), skyweave.Match(1, where="misspelt > 0"):
        send = partial(
            ada.sky.ingest, f"{ada.name}~then", NEARBY, key="then", match={table: wanted}
        )
        assert COLUMN not in outcome(lambda send=send: dict(send().matches))
    for read in [
        lambda: ada.sky.search(table, at=first),
        lambda: ada.sky.sql(f'SELECT * FROM "{table}"', at=first),
        lambda: next(iter(ada.sky.follow(table, since=first - 1))),
    ]:
        with pytest.raises(NotFound):
            read()
    vera.sky.drop(table)
    vera.sky.ingest(table, PRIVATE)
    with pytest.raises(NotFound):
        ada.sky.search(table)


def test_only_its_owner_and_those_they_choose_write_to_a_catalog(cluster, users):
    vera, ada, reader = users
    night = f"night_of_{vera.name}"
    vera.sky.ingest(night, VISIT, key="first")
    assert reader.sky.search(night).count() == len(VISIT)
    ada.assert_cannot_change(night, VISIT, "first", Denied)
    ada.assert_cannot_change("gaia", STARS, "dr3", Denied)
    User(cluster, vera.name, "read").assert_cannot_change(night, VISIT, "first", Denied)

    vera.sky.share(night, ada.name, write=True)
    eventually(lambda: "route" in ada.sky.ingest(night, VISIT).timings)
    ada.sky.retract(night, "first")
    ada.assert_cannot_manage(night, Denied)
    # Ada's gateway has not heard of this yet, and she knows her way to the nodes.
    for rows in VISIT, VISIT[:5]:
        vera.sky.share(night, ada.name, write=True)
        before = ada.sky.search(night).count()
        vera.sky.unshare(night, ada.name)
        with pytest.raises(Denied, match=f"belongs to {vera.name}"):
            ada.sky.ingest(night, rows)
        assert vera.sky.search(night).count() == before

    User(cluster, "librarian", "curate").sky.ingest(night, VISIT[:5])
    vera.sky.transfer(night, ada.name)
    vera.assert_cannot_manage(night, Denied)
    ada.sky.drop(night)


def test_of_two_who_race_for_a_name_only_one_gets_rows_in(users):
    def send(user, catalog):
        return outcome(lambda: user.sky.ingest(catalog, STARS, key=user.name).rows)

    with ThreadPoolExecutor(2) as pool:
        for number in range(3):
            catalog = f"race_{number}_of_{users[0].name}"
            won, lost = sorted(pool.map(send, users[:2], [catalog] * 2))
            assert won == "50" and lost.startswith("Denied")
    users[0].sky.ingest(f"{catalog}_load", STARS, key="load", part=(0, 2))
    users[1].assert_cannot_change(f"{catalog}_load", STARS, "load", Denied)


def test_a_reader_saves_renames_and_drops_within_a_quota(cluster, users):
    vera, _, reader = users
    sky, (first, second) = reader.sky, (f"{reader.name}~first", f"{reader.name}~second")
    for name in "common", f"{vera.name}~gift":
        with pytest.raises(Denied, match=f"as '{reader.name}~"):
            sky.search("gaia").save(name)
    saved = sky.search("gaia").save(first)
    held = sky.search(first)
    sky.rename(first, second)
    assert held.count() == sky.search(first, at=saved).count() == sky.search(second).count() == 50
    assert [each.name for each in sky.catalogs() if each.owner == reader.name] == [second]
    sky.search("gaia", where="id < 5").save(first)
    with pytest.raises(Conflict):
        sky.rename(first, second)
    with pytest.raises(Denied):
        sky.rename(first, "common")
    for ask in lambda: sky.set_quota(reader.name, 2**40), lambda: sky.space(vera.name):
        with pytest.raises(Denied, match="admin"):
            ask()

    cluster.operate("quota", reader.name, "--set", "10")
    assert sky.space() == skyweave.Space(reader.name, 8 * 2**20, 10 * 2**20)
    large = "SELECT a.id AS a, b.id AS b, c.id AS c, c.ra FROM gaia a, gaia b, gaia c"
    for statement in large, "SELECT 1 AS n":
        with pytest.raises(Denied, match="quota of 10 MiB"):
            sky.sql(statement).save(f"{reader.name}~large")
    sky.drop(first)
    sky.sql(large).save(f"{reader.name}~large")


def test_a_full_space_takes_no_batch_but_gives_old_receipts(cluster, users):
    vera = users[0]
    table = f"{vera.name}~night"
    version = vera.sky.ingest(table, STARS, key="first").version
    cluster.operate("quota", vera.name, "--set", "1")
    vera.sky.catalogs()
    for rows in STARS, VISIT:
        with pytest.raises(Denied, match="quota"):
            vera.sky.ingest(table, rows)
    assert vera.sky.ingest(table, STARS, key="first").version == version


def test_a_token_is_good_only_for_its_catalogs_and_its_time(cluster, users):
    vera = users[0]
    table = f"common_of_{vera.name}"
    vera.sky.ingest(table, PRIVATE, key=KEY)
    limited = User(cluster, vera.name, "read,ingest", "--catalogs=gaia,nothing*", "--expires-in=1d")
    limited.assert_cannot_tell_from_nothing(table)
    limited.assert_cannot_change(table, PRIVATE, KEY, Denied)
    job = User(cluster, vera.name, "read").job(f"SELECT * FROM {table}")
    assert limited.request(job).status_code == 404

    expired = User(cluster, vera.name, "read", "--expires-in=0s")
    for entrance, reply in expired.listings().items():
        assert "expired" in reply, entrance


def test_tokens_of_an_earlier_release_still_share_what_they_create(cluster, users):
    def encode(raw):
        return base64.urlsafe_b64encode(raw).rstrip(b"=")

    key = (cluster.folder / "secrets/gateway/tokens.key").read_bytes()
    signed = b"sw1." + encode(b"read,ingest telescope")
    token = signed + b"." + encode(hmac.digest(key, signed, "sha256"))
    vera, ada, _ = users
    with skyweave.connect(vera.url, token=token.decode()) as telescope:
        telescope.ingest("unowned", STARS, key="first")
        ada.sky.retract("unowned", "first")
        ada.assert_cannot_manage("unowned", Denied)
        cluster.operate("transfer", "unowned", "telescope")
        telescope.ingest("unowned", with_column(STARS, "mag", STARS["ra"]), key="second")
    ada.assert_cannot_change("unowned", STARS, "second", Denied)


def test_a_share_whose_answer_is_lost_does_not_undo_a_later_unshare(users):
    vera, ada, _ = users
    vera.sky.ingest(table := f"{vera.name}~withdrawn", PRIVATE)
    withdrawals, turn = [], threading.Lock()

    def is_shared():
        with suppress(NotFound):
            return ada.sky.search(table).count()

    class LosingTheAnswer(Relay):
        def _answer(self, client, gateway):
            while data := gateway.recv(1 << 16):
                with turn:
                    if not withdrawals and is_shared():
                        withdrawals.append(vera.sky.unshare(table, ada.name))
                        self.redirect(address)
                    client.sendall(data)

    address = vera.url.removeprefix("grpc://")
    with (
        closing(LosingTheAnswer(address, frame_count=-1)) as relay,
        skyweave.connect(relay.url, token=vera.token) as sky,
        suppress(skyweave.OutcomeUnknown),
    ):
        sky.share(table, ada.name, timeout=120)
    assert withdrawals
    assert not is_shared()


def test_ownership_survives_a_back_up_and_a_restore(cluster, users, tmp_path):
    vera, ada, _ = users
    vera.sky.search("gaia").save(f"{vera.name}~before")
    cluster.operate("backup", tmp_path / "vault")
    vera.sky.rename(f"{vera.name}~before", f"{vera.name}~kept")
    vera.sky.share(f"{vera.name}~kept", ada.name)
    cluster.operate("quota", vera.name, "--set", "77")
    cluster.operate("backup", tmp_path / "vault")
    with Cluster(tmp_path / "new", "--nodes=5") as new:
        new.operate("restore", tmp_path / "vault")
        with new.connect(ada.name) as friend, new.connect("eve") as stranger:
            assert friend.search(f"{vera.name}~kept").count() == 50
            with pytest.raises(NotFound):
                stranger.search(f"{vera.name}~kept")
        User(new, ada.name, "read,ingest").assert_cannot_change("gaia", STARS, "dr3", Denied)
        assert (
            json.loads(new.operate("quota", vera.name, "--json").stdout)["quota_bytes"] == 77 << 20
        )


def test_a_follower_is_led_past_a_table_that_has_become_private(users):
    vera, ada, _ = users
    saved = vera.sky.search("gaia").save(name := f"night_{vera.name}")
    renamed = vera.sky.rename(name, f"{vera.name}~trial")
    vera.sky.ingest(name, STARS, key="first")
    with pytest.raises(NotFound, match=f"follow since {renamed}$"):
        next(ada.sky.follow(name, since=saved - 1))
    assert next(ada.sky.follow(name, since=renamed)).key == "first"


def test_small_batches_that_fit_one_by_one_fit_at_once(cluster):
    def batch(count):
        position = {"ra": [33.0] * count, "dec": [12.0] * count}
        return {"id": list(range(count)), **position, "stamp": [b"x" * 1000] * count}

    # Which batches share a group is a matter of chance, so several users try.
    for user in map("filler{}".format, range(8)):
        cluster.operate("quota", user, "--set", "9")
        token = cluster.token(user, "read,ingest")
        with skyweave.connect(cluster.description["url"], token=token) as sky:
            for name in "ab":
                sky.ingest(f"{user}~{name}", batch(1))
            rows = batch(300)
            for sent in [sky.submit(f"{user}~a", rows, key=str(number)) for number in range(12)]:
                sent.result()
            assert sky.space().used_bytes == 8 << 20


def test_whoever_seeds_objects_can_share_their_catalog_before_its_first_visit(users, name):
    archive, camera, _ = users
    star = {"id": [7], "ra": [1.0], "dec": [2.0]}
    archive.sky.ingest(f"{name}@objects", star)
    with pytest.raises(skyweave.Denied):
        camera.sky.ingest(name, star, associate=1)
    archive.sky.share(name, camera.name, write=True)
    for _ in range(2):
        assert camera.sky.ingest(name, star, associate=1).objects["object_id"].to_pylist() == [7]


def test_a_first_load_in_parts_keeps_the_grants_of_the_seeded_objects(users, name):
    archive, camera, _ = users
    archive.sky.ingest(f"{name}@objects", {"id": [7], "ra": [1.0], "dec": [2.0]})
    archive.sky.share(name, camera.name, write=True)
    for part in range(2):
        history = {"id": [part], "ra": [1.0], "dec": [2.0], "object_id": [7]}
        camera.sky.ingest(name, history, key="history", id="id", part=(part, 2))
    star = {"id": [2], "ra": [1.0], "dec": [2.0]}
    assert camera.sky.ingest(name, star, associate=1).objects["object_id"].to_pylist() == [7]


def test_a_sender_with_a_grant_on_seeded_objects_may_send_their_first_visit(cluster):
    owner, camera, stranger = (
        User(cluster, name, "read,ingest").sky for name in ("seeder", "camera", "stranger")
    )
    owner.ingest("seeder~sources@objects", NEARBY)
    owner.share("seeder~sources", "camera", write=True)
    with pytest.raises(NotFound):
        stranger.ingest("seeder~sources", NEARBY, associate=skyweave.Associate(1))
    receipt = camera.ingest("seeder~sources", NEARBY, associate=skyweave.Associate(1))
    assert receipt.objects["object_id"].to_pylist() == [1]
    assert owner.search("seeder~sources").count() == 1
