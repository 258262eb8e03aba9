"""A batch takes the place of others in one version."""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

from skyweave import Conflict, InvalidInput, NotFound
from tests.test_evolve import star


def ids(sky, name, at=None):
    return sorted(sky.search(name, at=at).to_arrow()["id"].to_pylist())


def test_no_version_has_both_or_neither(sky, name):
    for number, key in enumerate("abc"):
        sky.ingest(name, star(number), key=key)
    send = {"key": "new", "replaces": ["b", "a", "b"], "match": name, "radius": 1}
    receipt = sky.ingest(name, star(9), **send)
    assert ids(sky, name, receipt.version - 1) == [0, 1, 2]
    assert ids(sky, name, receipt.version) == [2, 9]
    assert receipt.matches[name]["right_id"].to_pylist() == [2]
    changes = islice(sky.follow(name, since=receipt.version - 1), 3)
    assert [(of.key, of.version, of.retracted) for of in changes] == [
        (key, receipt.version, key != "new") for key in ["a", "b", "new"]
    ]
    assert sky.retract(name, "a") == receipt.version
    assert sky.ingest(name, star(9), **send) == receipt
    assert sky.ingest(name, star(9), key="new").version == receipt.version
    with pytest.raises(Conflict, match="without replacing 'c'"):
        sky.ingest(name, star(9), key="new", replaces="c")
    assert ids(sky, name) == [2, 9]


def test_a_load_replaces_once_its_last_part_is_in_and_may_bring_other_columns(sky, name):
    sky.ingest(name, star(1, mag=1.0), key="dr3")
    sky.ingest(name, star(2, mag=1.0), key="other")
    send = {"key": "dr4", "evolve": True}
    sky.ingest(name, star(3, rv=1.0), part=(0, 3), replaces="dr3", **send)
    with pytest.raises(Conflict, match="replaces other batches"):
        sky.ingest(name, star(4, rv=1.0), part=(1, 3), replaces="other", **send)
    sky.ingest(name, star(4, rv=1.0), part=(1, 3), replaces="dr3", **send)
    version = sky.ingest(name, star(5, rv=1.0), part=(2, 3), **send).version
    assert (ids(sky, name, version - 1), ids(sky, name, version)) == ([1, 2], [2, 3, 4, 5])


def test_a_load_that_is_given_up_replaces_nothing(sky, name):
    sky.ingest(name, star(1), key="dr3")
    sky.ingest(name, star(2), key="dr4", part=(0, 2), replaces="dr3")
    sky.retract(name, "dr4")
    sky.ingest(name, star(3), key="dr4")
    assert ids(sky, name) == [1, 3]


def test_what_cannot_be_replaced_is_named_and_nothing_is_applied(sky, name):
    with pytest.raises(NotFound, match="no catalog"):
        sky.ingest(name, star(0), replaces="a")
    sky.ingest(name, star(1), key="a")
    sky.retract(name, sky.ingest(name, star(2), key="gone").key)
    for error, words, other in [
        (NotFound, "no batch 'typo'", "typo"),
        (Conflict, "'gone' was already retracted", "gone"),
        (InvalidInput, "cannot replace itself", "new"),
    ]:
        with pytest.raises(error, match=words):
            sky.ingest(name, star(3), key="new", replaces=["a", other])
    with pytest.raises(InvalidInput, match="can replace 10000"):
        sky.ingest(name, star(3), replaces=list(map(str, range(10_001))))
    assert ids(sky, name) == [1]


def test_of_several_that_race_to_replace_a_batch_one_does(sky, name):
    def send(number):
        try:
            sky.ingest(name, star(number), key=str(number), replaces="old")
        except Conflict as error:
            assert "already replaced by" in str(error)
            return []
        return [number]

    sky.ingest(name, star(99), key="old")
    with ThreadPoolExecutor(8) as pool:
        winners = [number for won in pool.map(send, range(8)) for number in won]
    assert len(winners) == 1 and ids(sky, name) == winners


def test_a_load_whose_batch_to_replace_has_gone_is_told_what_to_do(sky, name):
    def send(key, **options):
        return sky.ingest(name, {"id": [1], "ra": [1.0], "dec": [1.0]}, key=key, **options)

    send("old")
    send("load", part=(0, 2), replaces="old")
    sky.retract(name, "old")
    for replaces in "old", None:
        with pytest.raises(Conflict, match="retract the load, and send all its parts again"):
            send("load", part=(1, 2), replaces=replaces)
    sky.retract(name, "load")
    for part in range(2):
        send("load", part=(part, 2))
    assert sky.search(name).count() == 2
