"""A result that is held while its store goes back in time gives its own rows, or none."""

import math
from contextlib import ExitStack, closing

import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi

import skyweave
from tests.audit.relay import Relay
from tests.backup.late_sender import STAR, address_of, admin_token, restored_behind_a_relay
from tests.flight_sql.conftest import bearing
from tests.web.sites import serve

QUERIES = {
    "search": lambda sky: sky.search("stars"),
    "sql": lambda sky: sky.sql("SELECT id FROM stars"),
}


@pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)
@pytest.mark.parametrize("by_copying", [False, True], ids=["back-up", "copy"])
def test_a_result_outlives_a_restore_only_if_the_back_up_has_its_version(
    tmp_path, query, by_copying
):
    why = "another copy of this store" if by_copying else "another store or cluster"
    with restored_behind_a_relay(tmp_path, by_copying=by_copying) as scene:
        relay, notebook, restored, address = scene
        kept = query(notebook)
        notebook.ingest("stars", STAR | {"id": [2]})
        lost = query(notebook)
        other = restored.ingest("stars", STAR | {"id": [3]})
        assert (other.version == lost.version) == by_copying
        relay.redirect(address)

        assert kept.to_arrow()["id"].to_pylist() == [1]
        for read in lost.to_arrow, lost.count, lambda: lost.save("copy"):
            with pytest.raises(skyweave.NotFound, match=why):
                read()
        assert sorted(query(notebook).to_arrow()["id"].to_pylist()) == [1, 3]


def test_a_result_is_refused_by_a_copy_that_has_the_same_bits_in_another_type(tmp_path):
    with restored_behind_a_relay(tmp_path, by_copying=True) as (relay, notebook, copy, address):
        for sky, unit in (notebook, "s"), (copy, "ms"):
            sky.ingest("night", pa.table(STAR | {"t": pa.array([9], pa.timestamp(unit))}), key="k")
        held = notebook.sql("SELECT CAST(t AS VARCHAR) AS t FROM night")
        relay.redirect(address)
        with pytest.raises(skyweave.NotFound, match="another copy of this store"):
            held.to_arrow()


@pytest.mark.parametrize("by_copying", [False, True], ids=["back-up", "copy"])
def test_a_receipt_does_not_read_its_pairs_from_a_store_that_has_other_rows(tmp_path, by_copying):
    def pile(count):
        return {"id": list(range(count)), "ra": [10.0] * count, "dec": [20.0] * count}

    with restored_behind_a_relay(tmp_path, by_copying=by_copying) as scene:
        relay, notebook, restored, address = scene
        receipts = []
        for sky, count in (notebook, 4000), (restored, 1):
            sky.ingest("pile", pile(count))
            receipts.append(sky.ingest("night", pile(3500), key="visit", radius={"pile": 1}))
        assert receipts[0].unread
        assert (receipts[0].version == receipts[1].version) == by_copying
        relay.redirect(address)
        why = "receipt is of another store" if by_copying else "another store|was restored"
        with pytest.raises(skyweave.Error, match=why):
            receipts[0].matches["pile"]


@pytest.mark.parametrize("by_copying", [False, True], ids=["back-up", "copy"])
def test_a_receipt_does_not_read_its_objects_from_a_store_that_has_other_rows(tmp_path, by_copying):
    with restored_behind_a_relay(tmp_path, by_copying=by_copying) as scene:
        relay, notebook, restored, address = scene
        for sky, number in (notebook, 2), (restored, 3):
            sky.ingest("night", STAR | {"id": [number]}, key="visit", associate=1)
        receipt = notebook.receipt("night", "visit")
        relay.redirect(address)
        with pytest.raises(skyweave.Error, match="receipt is of another store"):
            len(receipt.objects)


def test_a_flight_sql_ticket_is_refused_by_a_copy_that_has_gone_its_own_way(tmp_path):
    with restored_behind_a_relay(tmp_path, by_copying=True) as (relay, notebook, copy, address):
        notebook.ingest("stars", STAR | {"id": [2]})
        copy.ingest("stars", STAR | {"id": [3]})
        login = {"db_kwargs": bearing(admin_token(tmp_path / "secrets")), "autocommit": True}
        with dbapi.connect(relay.url, **login) as old, old.cursor() as cursor:
            (ticket,), _ = cursor.adbc_execute_partitions("SELECT max(id) FROM stars")
            cursor.adbc_read_partition(ticket)
            assert cursor.fetchall() == [(2,)]
        is_refused = pytest.raises(dbapi.Error, match="another copy of this store")
        with dbapi.connect(f"grpc://{address}", **login) as new, new.cursor() as cursor, is_refused:
            cursor.adbc_read_partition(ticket)


def test_a_result_outlives_retraction_a_drop_expiry_a_restart_and_merging(tmp_path):
    store, secrets = tmp_path / "store", tmp_path / "secrets"
    token, ids = admin_token(secrets), list(range(12))
    with skyweave.open(store) as sky:
        sky.ingest("gone", STAR)
    with ExitStack() as stack:
        with serve(store, "--secrets", secrets) as first:
            relay = stack.enter_context(closing(Relay(address_of(first), math.inf)))
            notebook = stack.enter_context(skyweave.connect(relay.url, token=token))
            for number in [*ids, 99]:
                notebook.ingest("stars", STAR | {"id": [number]}, key=str(number))
            notebook.ingest("night", STAR)
            notebook.drop("gone")
            notebook.retract("stars", "99")
            held = [query(notebook) for query in QUERIES.values()]
            notebook.retract("stars", "0")
            notebook.drop("night")
            notebook.expire(held[0].version)
            assert [result.count() for result in held] == [len(ids)] * len(held)
        unmerged = set(store.rglob("*.pack"))
        relay.redirect(address_of(stack.enter_context(serve(store, "--secrets", secrets))))
        assert set(store.rglob("*.pack")) - unmerged, "nothing was merged"
        for result in held:
            assert sorted(result.to_arrow()["id"].to_pylist()) == ids
