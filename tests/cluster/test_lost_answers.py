"""A write loses its answer or is held up, and others change its table before it is tried again.

Every write makes a version. So the versions that nobody else made show what the call really did.
"""

import itertools
import random
import subprocess
from concurrent.futures import Future
from contextlib import ExitStack, closing, suppress
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from skyweave import Conflict, InvalidInput, NotFound, OutcomeUnknown
from tests.backup.late_sender import address_of, admin_token
from tests.backup.old_verdicts import connect, outgrow_a_checkpoint
from tests.cluster.ambush import Ambush
from tests.local_cluster import BINARY, Cluster, eventually
from tests.web.sites import serve

NUMBERS = itertools.count()


def rows(*ids):
    return {"id": list(ids), "ra": [10.0] * len(ids), "dec": [20.0] * len(ids)}


class Site:
    def __init__(self, cluster):
        self.address = cluster.processes(role="gateway")[0]["address"]
        self.tokens = {user: cluster.token(user, "read,ingest") for user in ("vera", "ada")}
        self.vera, self.ada = (
            skyweave.connect(cluster.description["url"], token) for token in self.tokens.values()
        )
        self.vera.ingest("optical", rows(0))

    def version(self):
        return self.vera.search("optical").version


@pytest.fixture(scope="module")
def site(shared_folder):
    with shared_folder("lost") as folder, Cluster(folder, "--nodes=5", "--gateways=1") as cluster:
        yield Site(cluster)


class Scene:
    """Vera shares a catalog with Ada, who has a saved result. Their writes pass an ambush."""

    def __init__(self, site):
        number = next(NUMBERS)
        self.site, self.ambush, self.others_versions = site, Ambush(site.address), set()
        self.catalog, self.saved, self.copy = (
            f"{name}-{number}-" for name in ("vera~stars", "ada~saved", "ada~copy")
        )
        self.vera, self.ada = (
            skyweave.connect(self.ambush.url, token, timeout=120) for token in site.tokens.values()
        )
        self.publish()
        site.ada.search("optical").save(self.saved)

    def close(self):
        self.vera.close()
        self.ada.close()
        self.ambush.close()

    def other(self, write, /, *arguments, **options):
        with suppress(NotFound, Conflict):
            done = write(*arguments, **options)
            self.others_versions.add(getattr(done, "version", done))

    def publish(self):
        self.other(self.site.vera.ingest, self.catalog, rows(1), key="first")
        self.other(self.site.vera.share, self.catalog, "ada", write=True)

    def drop(self):
        self.other(self.site.vera.drop, self.catalog)
        self.other(self.site.ada.drop, self.saved)
        self.other(self.site.ada.drop, self.copy)

    def reload(self):
        self.drop()
        self.publish()

    def rename(self):
        for name in self.saved, self.copy:
            self.other(self.site.ada.rename, name, f"{name}kept")

    def unshare(self):
        self.other(self.site.vera.unshare, self.catalog, "ada")

    def protect(self):
        self.other(self.site.vera.share, self.catalog, "ada")

    def write(self, kind):
        """A call, a word in its request, and how many requests have that word before."""
        ada, vera, catalog, copy = self.ada, self.vera, self.catalog, self.copy
        matched = {"key": copy, "match": catalog, "radius": 1}
        return {
            "batch": (lambda: ada.ingest(catalog, rows(2), key="second"), "second", 0),
            "matched": (lambda: ada.ingest("night", rows(2), **matched), copy, 0),
            "part": (lambda: ada.ingest(catalog, rows(2), key="second", part=(0, 2)), "second", 0),
            "save": (lambda: ada.search(catalog).save(copy), copy, 0),
            "retract": (lambda: ada.retract(catalog, "first"), catalog, 1),
            "drop": (lambda: vera.drop(catalog), catalog, 1),
            "rename": (lambda: ada.rename(self.saved, copy), copy, 1),
            "share": (lambda: vera.share(catalog, "eve"), catalog, 1),
        }[kind]


@pytest.fixture
def scene(site):
    with closing(Scene(site)) as scene:
        yield scene


BETWEEN = ["drop", "reload", "rename", "unshare", "protect"]
WRITES = ["batch", "matched", "part", "save", "retract", "drop", "rename", "share"]


@pytest.mark.parametrize("fault", ["lost", "held"])
@pytest.mark.parametrize("between", BETWEEN)
@pytest.mark.parametrize("kind", WRITES)
def test_a_caller_is_told_just_what_its_call_did(site, scene, kind, between, fault):
    draw = random.Random(f"{kind} {between} {fault}")
    changes = [getattr(scene, name) for name in [*draw.sample(BETWEEN, draw.randrange(2)), between]]
    write, marker, after = scene.write(kind)
    scene.ambush.set(
        marker, lambda: [each() for each in changes], holds=fault == "held", after=after
    )
    before = site.version()
    try:
        done = write()
        told = {getattr(done, "version", done)}
    except skyweave.Error as error:
        assert not isinstance(error, OutcomeUnknown)
        told = set()
    assert scene.ambush.sprung.wait(120)

    scene.publish()
    scene.ambush.deliver()
    made = set(range(before + 1, site.version() + 1))
    assert made - scene.others_versions == told - scene.others_versions


def test_a_bad_batch_is_refused_though_an_attempt_at_it_is_never_answered(scene):
    scene.ambush.set("second", lambda: None, holds=True)
    with pytest.raises(InvalidInput, match="declination"):
        scene.ada.ingest(scene.catalog, {**rows(2), "dec": [91.0]}, key="second")


@pytest.mark.parametrize("holds", [False, True])
def test_saving_again_settles_a_doubt_though_the_source_is_hidden_by_then(site, scene, holds):
    result, ended = scene.ada.search(scene.catalog, timeout=8), []
    scene.ambush.set(scene.copy, lambda: eventually(lambda: ended), holds=holds)
    with pytest.raises(OutcomeUnknown):
        result.save(scene.copy)
    ended.append(True)
    scene.unshare()
    if holds:
        with pytest.raises(NotFound):
            result.save(scene.copy)
    else:
        assert result.save(scene.copy) == result.version + 1
    scene.publish()
    scene.ambush.deliver()
    assert (scene.copy in [table.name for table in site.ada.catalogs()]) != holds


@pytest.mark.parametrize("ending", ["retract", "drop"])
@pytest.mark.parametrize("new_parts", [1, 2])
def test_a_part_does_not_get_the_receipt_of_a_later_load(site, scene, ending, new_parts):
    def load_anew():
        scene.reload() if ending == "drop" else site.vera.retract(scene.catalog, "second")
        for index in range(new_parts):
            site.vera.ingest(scene.catalog, rows(7, 8), key="second", part=(index, 2))

    before = site.version()
    scene.ambush.set("second", load_anew, holds=False)
    receipt = scene.ada.ingest(scene.catalog, rows(2), key="second", part=(0, 2))
    assert (receipt.version, receipt.rows, receipt.parts_awaited) == (before + 1, 1, 2)


def assert_has_only_optical(again, first, hidden):
    assert set(again.matches) == {"optical", hidden} and again.unread == {hidden: 1}
    assert again.matches["optical"] == first.matches["optical"]
    with pytest.raises(OutcomeUnknown, match="no catalog"):
        again.matches[hidden]


def test_a_resent_batch_keeps_the_tables_that_its_sender_may_still_see(site, scene):
    radii = {scene.catalog: 1, "optical": 1}
    first = site.ada.ingest("night", rows(2), key=scene.copy, radius=radii)
    scene.reload()
    again = site.ada.ingest("night", rows(2), key=scene.copy, radius=radii)
    assert_has_only_optical(again, first, hidden=scene.catalog)


def test_a_direct_visit_gets_its_own_pairs_though_one_table_is_hidden_by_then(site, scene):
    ra, dec = np.random.default_rng(1).uniform(30, 30.2, (2, 2000))
    visit = pa.table({"id": range(2000), "ra": ra, "dec": dec})
    public, night = f"public{next(NUMBERS)}", f"night{next(NUMBERS)}"
    site.vera.ingest(public, visit[:50])
    radii = {scene.catalog: 1, public: 1}
    eventually(lambda: "route" in scene.ada.ingest(night, visit, radius=radii).timings)
    # The first request with the key asks for a route, and the second hands the visit over.
    scene.ambush.set("second", scene.unshare, holds=False, after=1)
    receipt = scene.ada.ingest(night, visit, key="second", radius=radii)
    order = [("left_id", "ascending"), ("right_id", "ascending")]
    stored = site.ada.receipt(night, "second").matches[public]
    assert len(stored) >= 50
    assert receipt.matches[public].sort_by(order) == stored.sort_by(order)


def test_a_load_that_begins_beside_a_drop_goes_with_it_and_leaves_no_grants(site, scene):
    def begin_load():
        site.ada.ingest(scene.catalog, rows(2), key="load", part=(0, 2))

    scene.ambush.set(scene.catalog, begin_load, holds=True, after=1)
    scene.vera.drop(scene.catalog)
    site.vera.ingest(scene.catalog, rows(777))
    with pytest.raises(NotFound):
        site.ada.search(scene.catalog)
    assert site.vera.ingest(scene.catalog, rows(3), key="load", part=(1, 2)).parts_awaited == 1


def test_a_rename_that_a_load_refused_does_not_land_once_that_is_given_up(site, scene):
    def begin_load():
        site.ada.ingest(scene.copy, rows(2), key="load", part=(0, 2))

    scene.ambush.set(scene.copy, begin_load, holds=True, after=1)
    with pytest.raises(Conflict):
        scene.ada.rename(scene.saved, scene.copy)
    site.ada.retract(scene.copy, "load")
    scene.ambush.deliver()
    assert site.ada.search(scene.saved).count() == 1


@pytest.mark.parametrize("is_killed", [False, True], ids=["returned", "killed"])
@pytest.mark.parametrize("late", ["join", "drain"])
def test_a_late_join_or_drain_does_not_undo_the_other(tmp_path, late, is_killed):
    with Cluster(tmp_path, "--nodes=6", "--gateways=1") as cluster:
        node, gateway = cluster.processes(role="node")[5], cluster.processes(role="gateway")[0]
        lines = {"join": ["join", node["address"]], "drain": ["drain", node["name"]]}
        first, (second,), command = lines.pop(late), lines.values(), Future()
        with closing(Ambush(gateway["address"])) as ambush:
            ambush.set(
                first[1],
                lambda: is_killed and command.result().kill(),
                holds=True,
                after=int(late == "drain"),
            )
            access = ["--url", ambush.url, "--token", cluster.description["token"]]
            command.set_result(subprocess.Popen([BINARY, *first, *access]))
            assert bool(command.result().wait()) == is_killed
            cluster.operate(*second)
            ambush.deliver()
        statuses = {each["name"]: each["status"] for each in cluster.health()["nodes"]}
        assert (statuses[node["name"]] == "serving") == (late == "drain")


def test_a_retraction_whose_record_is_forgotten_stays_in_doubt(tmp_path):
    admin_token(secrets := tmp_path / "secrets")
    skyweave.open(tmp_path / "store").close()
    serving = partial(serve, tmp_path / "store", "--secrets", secrets)

    def unshare_and_restart():
        vera.unshare("vera~stars", "ada")
        outgrow_a_checkpoint(vera)
        servers.close()
        skyweave.open(tmp_path / "store").close()
        ambush.redirect(address_of(servers.enter_context(serving())))

    with ExitStack() as servers:
        first = servers.enter_context(serving())
        vera = connect(first["url"], secrets, "vera")
        vera.ingest("vera~stars", rows(1), key="first")
        vera.share("vera~stars", "ada", write=True)
        with closing(Ambush(address_of(first))) as ambush:
            ambush.set("vera~stars", unshare_and_restart, holds=False, after=1)
            with pytest.raises(OutcomeUnknown, match="ask its owner"):
                connect(ambush.url, secrets, "ada").retract("vera~stars", "first", timeout=120)


def test_a_file_without_a_key_gets_its_receipt_though_it_is_retracted_by_then(
    site, scene, tmp_path
):
    def retract():
        site.vera.retract(scene.catalog, site.vera.batches(scene.catalog)[-1].key)

    (path := tmp_path / "stars.csv").write_text("id,ra,dec\n2,10.0,20.0\n")
    # The first request with such a key only asks whether release 0.5 stored these rows.
    scene.ambush.set("1-rows-", retract, holds=False, after=1)
    assert scene.vera.ingest(scene.catalog, path, replaces="first").retracted


@pytest.mark.parametrize("between", ["unshare", "drop"])
def test_a_resent_batch_gets_its_receipt_though_a_matched_table_is_hidden(site, scene, between):
    send = partial(site.ada.ingest, "night", radius={scene.catalog: 1, "optical": 1})
    first = send(rows(2), key=scene.copy)
    getattr(scene, between)()
    again = send(rows(2), key=scene.copy)
    assert again.version == first.version
    assert_has_only_optical(again, first, hidden=scene.catalog)
    with pytest.raises(Conflict):
        send(rows(3), key=scene.copy)
    with pytest.raises(NotFound):
        send(rows(2), key=scene.saved)


@pytest.mark.parametrize("holds", [False, True])
def test_a_resend_is_not_found_only_if_the_call_in_doubt_stores_nothing(site, scene, holds):
    send, ended = partial(scene.ada.ingest, scene.catalog, rows(2), key="second"), []
    scene.ambush.set("second", lambda: eventually(lambda: ended), holds=holds)
    with pytest.raises(OutcomeUnknown):
        send(timeout=8)
    ended.append(True)
    eventually(scene.ambush.sprung.is_set)
    scene.unshare()
    with pytest.raises(NotFound if holds else OutcomeUnknown) as refusal:
        send()
    assert ("an earlier call stored it at version" in str(refusal.value)) != holds
    scene.publish()
    scene.ambush.deliver()
    assert site.vera.search(scene.catalog).count() == (1 if holds else 2)


def test_a_resend_is_told_that_a_reloaded_catalog_lacks_what_it_replaces(site, scene):
    send = partial(scene.ada.ingest, scene.catalog, rows(2), key="second", replaces="first")
    ended = []
    scene.ambush.set("second", lambda: eventually(lambda: ended), holds=False)
    with pytest.raises(OutcomeUnknown):
        send(timeout=8)
    ended.append(True)
    eventually(scene.ambush.sprung.is_set)
    scene.drop()
    site.vera.ingest(scene.catalog, rows(3))
    site.vera.share(scene.catalog, "ada", write=True)
    with pytest.raises(NotFound, match="no batch 'first'"):
        send()


def test_a_batch_beside_a_drop_stays_in_doubt_if_its_record_is_forgotten(tmp_path):
    admin_token(secrets := tmp_path / "secrets")
    skyweave.open(tmp_path / "store").close()
    serving = partial(serve, tmp_path / "store", "--secrets", secrets)

    def drop_and_restart():
        vera.drop("vera~stars")
        outgrow_a_checkpoint(vera)
        servers.close()
        skyweave.open(tmp_path / "store").close()
        ambush.redirect(address_of(servers.enter_context(serving())))

    with ExitStack() as servers:
        first = servers.enter_context(serving())
        vera = connect(first["url"], secrets, "vera")
        vera.ingest("vera~stars", rows(1), key="first")
        with closing(Ambush(address_of(first))) as ambush:
            ambush.set("second", drop_and_restart, holds=False)
            sender = connect(ambush.url, secrets, "vera")
            with pytest.raises(OutcomeUnknown, match="was dropped"):
                sender.ingest("vera~stars", rows(2), key="second", timeout=120)
            assert "vera~stars" not in [table.name for table in sender.catalogs()]
            assert sender.ingest("vera~stars", rows(2), key="second", timeout=120).rows == 1
            assert sender.search("vera~stars").count() == 1
