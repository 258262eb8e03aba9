"""A recorded night from topic to topic keeps every promise, and its checker notices a lie."""

import copy

from tests.kafka.night import play
from tests.kafka.night_checker import violations


def _last_message(record):
    id, _, version = max(record.rows, key=lambda row: row[2])
    is_its = ((it["version"], it["row"]["candid"]) == (version, id) for _, it in record.published)
    return list(is_its).index(True)


def _unpublish(record):
    name = record.rows[0][0]
    record.published = [it for it in record.published if it[1]["row"]["candid"] != name]


LIES = {
    "an alert is lost": lambda it: it.rows.pop(),
    "an alert is stored twice": lambda it: it.rows.append(it.rows[0]),
    "a row was never sent": lambda it: it.rows.append((-1, 1, 1)),
    "an alert has returned": lambda it: it.rows.append((min(it.taken_out), 1, 1)),
    "a star has two objects": lambda it: it.rows.append((it.rows[0][0], -1, 1)),
    "an object is miscounted": lambda it: it.detections.update({it.rows[0][1]: 0}),
    "a row is not published": _unpublish,
    "a message has another object": lambda it: it.published[_last_message(it)][1].update(
        object={"object_id": -1, "detections": 1}
    ),
    "a message has half an object": lambda it: it.published[0][1].update(
        matches={}, object={"object_id": 1}
    ),
    "a row is overtaken": lambda it: it.published.insert(0, it.published.pop(_last_message(it))),
    "a bad message is not reported": lambda it: it.reported.pop(),
    "a sound message is blamed": lambda it: it.reported.add(b"Obj"),
}


def test_a_night_under_faults_keeps_every_promise(tmp_path):
    record = play(tmp_path, seed=1, rounds=1)
    assert violations(record) == {}, record.faults
    for name, plant in LIES.items():
        plant(falsified := copy.deepcopy(record))
        assert name in violations(falsified)
