"""A result that is held while an older back-up is restored gives its own rows, or none."""

import pytest

import skyweave
from tests.backup.late_sender import STAR, restored_behind_a_relay

QUERIES = {
    "search": lambda sky: sky.search("stars"),
    "sql": lambda sky: sky.sql("SELECT id FROM stars"),
}


@pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)
def test_a_result_outlives_a_restore_only_if_the_back_up_has_its_version(tmp_path, query):
    with restored_behind_a_relay(tmp_path) as (relay, notebook, restored, address):
        kept = query(notebook)
        notebook.ingest("stars", STAR | {"id": [2]})
        lost = query(notebook)
        assert restored.ingest("stars", STAR | {"id": [3]}).version == lost.version
        relay.redirect(address)

        assert kept.to_arrow()["id"].to_pylist() == [1]
        for read in lost.to_arrow, lost.count, lambda: lost.save("copy"):
            with pytest.raises(skyweave.NotFound, match="another store or cluster"):
                read()
        assert sorted(query(notebook).to_arrow()["id"].to_pylist()) == [1, 3]
