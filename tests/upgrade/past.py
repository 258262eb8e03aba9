"""A past with every kind of stored thing in it, and the questions that are asked about it.

The archives were made from these very tables, so none may change. Their coordinates are exact in
binary, and so are the same on every processor.
"""

import hashlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import skyweave
from tests.local_cluster import BINARY

# Records are first filed when a catalog has 2,048 of them.
FILLERS = 2100
DETECTORS = 4
STARS_PER_DETECTOR = 20
STEP_DEG = 2**-9


def stars(count, first_id=0, ra=10, dec=20, shift=0):
    """A row of stars 7 arcseconds apart. Each unit of `shift` moves them by 0.05 arcseconds."""
    return pa.table(
        {
            "id": pa.array(range(first_id, first_id + count), pa.int64()),
            "ra": pa.array([ra + n * STEP_DEG + shift * 2**-16 for n in range(count)], "float64"),
            "dec": pa.array([dec] * count, "float64"),
            "mag": pa.array([15 + n % 8 / 2 for n in range(count)], "float64"),
        }
    )


def connect(url, secrets, user, rights="read,ingest"):
    line = [BINARY, "token", "--secrets", secrets, "--user", user, "--rights", rights]
    return skyweave.connect(url, subprocess.check_output(line, text=True).strip())


def send_visit(sky, number):
    table = stars(30, 1000 * number, shift=number)
    matches = {"all": skyweave.Match(2, catalog="reference")}
    matches["bright"] = skyweave.Match(9, catalog="reference", find="nearest", columns=["mag"])
    return sky.ingest("sources", table, key=f"visit-{number}", match=matches, associate=1)


def send_detector(sky, visit, detector, **options):
    """One of the night's small batches. A detector sees the same stars in every visit."""
    first_id = (visit * DETECTORS + detector) * STARS_PER_DETECTOR
    table = stars(STARS_PER_DETECTOR, first_id, ra=10 + detector / 16, shift=visit % 5)
    key = f"night-{visit}/{detector}"
    return sky.ingest("night", table, key=key, match="reference", radius=1, associate=1, **options)


def send_part(sky, index):
    table = stars(500, 500 * index, ra=100 + index)
    return sky.ingest("unfinished", table, key="load", part=(index, 2))


def live(operator):
    """The first visits, and so many batches after them that their records are filed."""
    operator.ingest("reference", stars(400), key="dr1", part=(0, 2))
    operator.ingest("reference", stars(3000, 400, ra=200, dec=-40), key="dr1", part=(1, 2))
    for number in range(3):
        send_visit(operator, number)
    operator.retract("sources", "visit-1")

    def fill(number):
        return operator.ingest("sources", stars(0), key=f"filler-{FILLERS - number}", associate=1)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(fill, range(FILLERS)))


def live_on(operator, vera):
    """What comes once the first visits' records are in key files. Gives the last version."""
    for number in range(3, 6):
        send_visit(operator, number)
    operator.retract("sources", "visit-2")

    speeds = [[1000.0 * n for n in range(50)]]
    moving = stars(50).append_column("pm_ra", speeds).append_column("pm_dec", speeds)
    operator.ingest("moving", moving, key="a", epoch=2016.0, pm=("pm_ra", "pm_dec"))
    operator.ingest("changing", stars(10), key="a")
    wider = stars(10, 10).append_column("band", [["g"] * 10])
    operator.ingest("changing", wider, key="b", replaces="a", evolve=True)
    operator.ingest("dropped", stars(5))
    operator.drop("dropped")

    operator.set_quota("vera", 30 << 20)
    for number in range(3):
        vera.ingest("vera~targets", stars(40, 40 * number, shift=number), key=str(number))
    vera.retract("vera~targets", "1")
    vera.share("vera~targets", "ben")
    vera.match("vera~targets", "reference", 1).save("vera~pairs")
    vera.rename("vera~pairs", "vera~kept")
    return send_part(operator, 0).version


def summary(table):
    """The number of rows, and a hash of their values in any order."""

    def plain(value):
        return round(value, 7) if isinstance(value, float) else value

    rows = sorted(repr([(name, plain(row[name])) for name in row]) for row in table.to_pylist())
    return [len(rows), hashlib.sha256("\n".join(rows).encode()).hexdigest()[:16]]


def described(receipt):
    tables = {name: summary(table) for name, table in receipt.matches.items()}
    return [receipt.version, receipt.rows, tables, summary(receipt.objects)]


def answers(operator, vera, ben, version):
    """All that is asked about the past up to `version`, as JSON would have it."""
    found = {}
    names = ["reference", "sources", "sources@objects", "moving", "changing", "dropped"]
    for at in [3, 4, 5, 6, *range(version - 17, version + 1)]:
        for name in [*names, "vera~targets", "vera~pairs", "vera~kept", "unfinished"]:
            try:
                found[f"{name} at {at}"] = summary(operator.search(name, at=at).to_arrow())
            except skyweave.NotFound:
                found[f"{name} at {at}"] = None
    found["pairs"] = summary(operator.match("sources", "reference", 8, at=version).to_arrow())
    moved = operator.match("moving", "moving", 30, at_epoch=2020.0, at=version)
    found["moved"] = summary(moved.to_arrow())
    for number in range(6):
        receipt = operator.receipt("sources", f"visit-{number}")
        found[f"receipt {number}"] = [*described(receipt), receipt.retracted_at]
    for name in "sources", "changing", "vera~targets":
        listed = [[of.key, of.version, of.rows, of.retracted] for of in operator.batches(name)]
        found[f"batches of {name}"] = [
            len(listed),
            hashlib.sha256(repr(listed).encode()).hexdigest(),
        ]
    for of in vera.catalogs():
        if not of.name.startswith("night"):
            charged = of.bytes if of.name.startswith("vera~") else None
            found[f"catalog {of.name}"] = [of.version, of.rows, of.owner, of.shared_with, charged]
    found["shared"] = summary(ben.search("vera~targets").to_arrow())
    with pytest.raises(skyweave.NotFound):
        ben.search("vera~kept").count()
    return found
