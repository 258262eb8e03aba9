"""A past with every kind of event in it, and all that can be asked about one."""

import pyarrow as pa
import pytest

import skyweave
from tests.backup.exact_skies import all_sky, crowds
from tests.skies import rows_of

RADIUS = 3
VISITS = {f"visit-{number}": crowds(number, 200, 1000 * number) for number in range(6)}
NAMES = pa.table(
    {
        "id": ["a", "b"],
        "ra": [0.0, 1.0],
        "dec": [0.0, 2.0],
        "spectrum": [None, [0.5]],
        "band": pa.array(["g", None]).dictionary_encode(),
        "shape": [{"round": True}, None],
        "seen": pa.array([1, None], pa.timestamp("us", "UTC")),
        "note": pa.array(["longer than a view holds", None], pa.string_view()),
        "nothing": pa.nulls(2),
    },
    metadata={"survey": "ours"},
)


def live(sky, saved_arcsec=60):
    """Fills a new store or cluster, and returns its version."""
    sky.ingest("optical", all_sky(1, 3000, first_id=10_000), key="north", part=(0, 2))
    sky.ingest("optical", crowds(7), key="north", part=(1, 2))
    sky.ingest("old", crowds(8))
    for key, visit in VISITS.items():
        send(sky, key, visit)
    sky.ingest("names", NAMES)
    sky.match("optical", "old", saved_arcsec).save("pairs")
    sky.retract("seen", "visit-2")
    sky.drop("old")
    sky.ingest("old", crowds(9).drop_columns("mag"))
    sky.expire(before=3)
    return sky.ingest("unfinished", crowds(10), key="load", part=(0, 2)).version


def send(sky, key, visit):
    return sky.ingest("seen", visit, key=key, match="optical", radius=RADIUS)


def pairs(table):
    return table.sort_by([("left_id", "ascending"), ("right_id", "ascending")])


def answers(sky, version):
    """Every catalog at every version up to `version`, and matches and receipts."""
    found = {}
    for at in range(1, version + 1):
        for catalog in ["optical", "old", "seen", "names", "unfinished"]:
            try:
                found[catalog, at] = rows_of(sky, catalog, at=at)
            except skyweave.NotFound as error:
                found[catalog, at] = str(error)
    found["saved"] = pairs(sky.search("pairs", at=version).to_arrow())
    for find in ["all", "nearest"]:
        found[find] = pairs(sky.match("seen", "optical", 5, find=find, at=version).to_arrow())
    for key in VISITS:
        receipt = sky.receipt("seen", key)
        found[key] = receipt, pairs(receipt.matches["optical"])
    return found


def assert_goes_on_from(sky, version, *, was_restored=True):
    """Keys stay used, and a new batch takes the next version, which leaps after a restore."""
    for key in ["visit-1", "visit-2"]:
        assert send(sky, key, VISITS[key]).version < version
    with pytest.raises(skyweave.Conflict):
        send(sky, "visit-1", VISITS["visit-3"])
    assert sky.search("seen").count() == 1000
    following = send(sky, "next", crowds(11, 200, 9000)).version
    assert max(version + 1, 2**40) < following < 2**53 if was_restored else following == version + 1
    assert sky.search("seen").count() == 1200
