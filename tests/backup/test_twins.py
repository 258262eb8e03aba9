"""Copies of a store that have the same rows, and differ only in what those are called or mean."""

import shutil

import pytest
from astropy.table import Table

import skyweave
from tests.backup.commands import CONFLICT, INVALID, NOT_FOUND, refusal, run
from tests.embedded.snapshots import snapshot
from tests.embedded.test_wrong_ledger import as_of_an_earlier_build
from tests.web.sites import serve

STARS = {"id": [1, 2], "ra": [10.0, 11.0], "dec": [0.0, 1.0], "a": [9.0, 8.0], "b": [2.0, 3.0]}

STEPS = {
    "positions": lambda sky, way: sky.ingest("final", STARS, key="k", ra="ab"[way], dec="dec"),
    "motions": lambda sky, way: sky.ingest(
        "final", STARS, key="k", epoch=2000.0, pm=[("a", "b"), ("b", "a")][way]
    ),
    "units of errors": lambda sky, way: sky.ingest(
        "final", Table(STARS, units={"a": ["arcsec", "mas"][way]}), key="k", error="a"
    ),
    "other units": lambda sky, way: sky.ingest(
        "final", Table(STARS, units={"a": ["Jy", "mJy"][way]}), key="k"
    ),
    "renamed result": lambda sky, way: sky.rename(f"try{way}", "final"),
    "new name": lambda sky, way: sky.rename("try0", f"name{way}"),
}


@pytest.fixture
def twins(tmp_path, request):
    with skyweave.open(tmp_path / "store") as sky:
        sky.ingest("stars", STARS)
        for way in 0, 1:
            sky.search("stars", where=f"id = {way + 1}").save(f"try{way}")
    getattr(request, "param", snapshot)(tmp_path / "store", tmp_path / "twin")
    return tmp_path / "store", tmp_path / "twin"


@pytest.mark.parametrize("step", ["positions", "motions", "new name"])
def test_a_place_refuses_a_twin(twins, tmp_path, step):
    for way, store in enumerate(twins):
        with skyweave.open(store) as sky:
            STEPS[step](sky, way)
    run(twins[0], "backup", tmp_path / "vault")
    refusal(CONFLICT, twins[1], "backup", tmp_path / "vault")
    run(twins[0], "backup", tmp_path / "vault")


@pytest.mark.parametrize("twins", [snapshot, shutil.copytree], indirect=True)
@pytest.mark.parametrize("is_all_dropped", [True, False])
def test_so_does_a_place_whose_back_up_has_no_mark(twins, tmp_path, is_all_dropped):
    for way, store in enumerate(twins):
        with skyweave.open(store) as sky:
            STEPS["new name"](sky, way)
    as_of_an_earlier_build(twins[0])
    run(twins[0], "backup", tmp_path / "vault")
    for store in twins:
        with skyweave.open(store) as sky:
            for name in (
                [catalog.name for catalog in sky.catalogs()] if is_all_dropped else ["stars"]
            ):
                sky.drop(name)
    refusal(CONFLICT, twins[1], "backup", tmp_path / "vault")
    run(twins[0], "backup", tmp_path / "vault")


@pytest.mark.parametrize("step", ["motions", "units of errors", "other units", "renamed result"])
def test_a_held_result_is_not_answered_by_a_twin(twins, step):
    store, twin = twins
    with skyweave.open(twin) as sky:
        STEPS[step](sky, 1)
    with serve(store, "--listen=127.0.0.1:0") as served:
        sky = skyweave.connect(served["url"], served["token"])
        STEPS[step](sky, 0)
        held = sky.search("final")
        held.to_arrow()
    shutil.copytree(store / "secrets", twin / "secrets")
    listen = served["url"].replace("grpc://", "--listen=")
    with serve(twin, listen), pytest.raises(skyweave.NotFound, match="another copy"):
        held.to_arrow()


def test_a_restore_is_not_taken_for_a_repeat_after_a_rename(twins, tmp_path):
    run(twins[0], "backup", vault := tmp_path / "vault")
    run(tmp_path / "new", "restore", vault)
    with skyweave.open(tmp_path / "new") as sky:
        sky.rename("try0", "final")
    assert "renamed" in refusal(CONFLICT, tmp_path / "new", "restore", vault)


def test_a_restore_from_or_to_the_wrong_place_makes_no_store(twins, tmp_path):
    run(twins[0], "backup", vault := tmp_path / "vault")
    before = set(tmp_path.rglob("*"))
    refusal(NOT_FOUND, vault, "restore", twins[0])
    refusal(NOT_FOUND, tmp_path / "new", "restore", tmp_path / "mistyped")
    refusal(INVALID, vault, "restore", vault)
    assert set(tmp_path.rglob("*")) == before
