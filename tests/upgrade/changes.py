"""What release 0.6 could store besides `past.py`, and the questions that are asked about it.

Its archive was made from these very tables, so none may change.
"""

import base64
import hmac
import subprocess

import pytest

import skyweave
from tests.local_cluster import BINARY
from tests.upgrade.past import stars, summary

# The archive has no secrets, and a token's id depends only on these.
REVOKED_CLAIMS = b"read leaver never/AAAAAAAA"
CATALOGS = ["corrected", "survey", "survey@objects", "aging", "watch"]


def revoked_token(secrets):
    def encoded(bytes_):
        return base64.urlsafe_b64encode(bytes_).rstrip(b"=")

    signed, key = b"sw2." + encoded(REVOKED_CLAIMS), (secrets / "gateway/tokens.key").read_bytes()
    return (signed + b"." + encoded(hmac.digest(key, signed, "sha256"))).decode()


def send_visit(sky, number):
    table = stars(30, 1000 * number, shift=number)
    matches = {"corrected": skyweave.Match(9, find="nearest"), "watch": skyweave.Within()}
    return sky.ingest("survey", table, key=f"visit-{number}", match=matches, associate=1)


def live(operator, url, secrets, admin_token):
    """Withdrawals, upserts, merged objects, regions, a retention and a revoked token."""
    first = operator.ingest("corrected", stars(60), key="dr1").version
    operator.withdraw("corrected", range(10, 20), key="spurious")
    operator.ingest("corrected", stars(10, 25, shift=9), key="moved", upsert=True)
    cones = {"near": skyweave.Cone(10, 20, 0.02), "far": skyweave.Cone(50, 20, 1)}
    operator.put_regions("watch", cones, key="a")
    operator.put_regions("watch", {"near": skyweave.Cone(10, 20, 0.01)}, key="b")

    objects = send_visit(operator, 0).objects["object_id"]
    send_visit(operator, 1)
    kept, duplicate, spurious = (objects[row].as_py() for row in (0, 1, -1))
    operator.merge_objects("survey", {duplicate: kept}, key="twins")
    send_visit(operator, 2)
    operator.withdraw("survey@objects", [spurious], key="ghost")

    operator.ingest("aging", stars(5), key="old")
    operator.retain("aging", days=1e-9)
    operator.retain("aging", days=30_000)
    operator.ingest("aging", stars(7, 5), key="young")
    line = [BINARY, "token", "revoke", revoked_token(secrets), "--url", url, "--token", admin_token]
    subprocess.run(line, check=True, capture_output=True)
    return [first, operator.ingest("aging", stars(0), key="last").version]


def answers(operator, url, secrets, versions):
    """All that is asked about those `versions`, as JSON would have it."""
    found = {}
    for at in range(versions[0], versions[1] + 1):
        for name in CATALOGS:
            try:
                found[f"{name} at {at}"] = summary(operator.search(name, at=at).to_arrow())
            except skyweave.NotFound:
                found[f"{name} at {at}"] = None
    for number in range(3):
        tables = operator.receipt("survey", f"visit-{number}").matches
        found[f"receipt {number}"] = {name: summary(table) for name, table in tables.items()}
    for name in "corrected", "aging":
        listed = operator.batches(name)
        found[f"batches of {name}"] = [[of.key, str(of.time), of.retracted] for of in listed]
    found["retention"] = {of.name: of.retention_days for of in operator.catalogs()}["aging"]
    with pytest.raises(skyweave.Denied, match="revoked"):
        skyweave.connect(url, revoked_token(secrets)).catalogs()
    return found


def assert_go_on(operator):
    """Rows that were hidden stay so, and the id of a withdrawn object goes to no other star."""
    operator.withdraw("corrected", range(5))
    operator.ingest("corrected", stars(5, 25, shift=3), upsert=True)
    ids = operator.search("corrected").to_arrow()["id"].to_pylist()
    assert sorted(ids) == [*range(5, 10), *range(20, 60)]
    used = set(operator.receipt("survey", "visit-0").objects["object_id"].to_pylist())
    receipt = operator.ingest("survey", stars(40, 9000, ra=70), associate=1)
    assert used.isdisjoint(receipt.objects["object_id"].to_pylist())
    assert operator.search("aging", where="id >= 5").count() == 7
