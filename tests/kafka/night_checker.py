"""Checks the record of a night from topic to topic. It shares no code with the commands."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Record:
    """What was done to the pipeline, and what it had made of that by the end."""

    stars: dict = field(default_factory=dict)
    """The star of each alert that was sent, by the alert's id."""
    junk: set = field(default_factory=set)
    """The values of the bad messages that were sent."""
    taken_out: set = field(default_factory=set)
    """The ids that were withdrawn or retracted."""
    faults: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    """The id, the object and the version of each row of the catalog."""
    detections: dict = field(default_factory=dict)
    """How many each object counts."""
    published: list = field(default_factory=list)
    """The partition and the JSON of each message, in the order of their offsets."""
    reported: set = field(default_factory=set)
    """The values in the topic for bad messages."""


def violations(record):
    """The names of the promises that the `record` breaks, each with a few examples."""
    stored = Counter(id for id, _, _ in record.rows)
    sightings = Counter(record.stars.values())
    known = [(record.stars[id], owner) for id, owner, _ in record.rows if id in record.stars]
    owners, star_of = set(known), {owner: star for star, owner in known}
    # A reader keeps the first message with each version and id.
    kept, last, overtaken = {}, {}, []
    for partition, message in record.published:
        if (name := (message["version"], message["row"]["candid"])) not in kept:
            kept[name] = message
            overtaken += [name] * (name[0] < last.get(partition, 0))
            last[partition] = name[0]
    found = {
        "an alert is lost": record.stars.keys() - record.taken_out - stored.keys(),
        "an alert is stored twice": [id for id, count in stored.items() if count > 1],
        "a row was never sent": stored.keys() - record.stars.keys(),
        "an alert has returned": record.taken_out & stored.keys(),
        "a star has two objects": [
            star for star, count in Counter(star for star, _ in owners).items() if count > 1
        ],
        "an object is miscounted": [
            owner
            for owner, star in star_of.items()
            if record.detections.get(owner) != sightings[star]
        ],
        "a row is not published": [id for id, _, at in record.rows if (at, id) not in kept],
        "a message has another object": [
            id
            for id, owner, at in record.rows
            if (at, id) in kept and kept[at, id]["object"]["object_id"] != owner
        ],
        "a message has half an object": [
            name
            for name, it in kept.items()
            if it["matches"] is not None and "detections" not in it["object"]
        ],
        "a row is overtaken": overtaken,
        "a bad message is not reported": record.junk - record.reported,
        "a sound message is blamed": record.reported - record.junk,
    }
    return {name: sorted(cases)[:5] for name, cases in found.items() if cases}
