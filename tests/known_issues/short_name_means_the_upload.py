"""Beside `stars AS s`, a leftover `stars.id` means `TAP_UPLOAD.stars.id`, and is not refused."""

import requests

import skyweave
from tests.known_issues._scene import play, rows
from tests.web.sites import serve

QUERY = "SELECT s.id FROM TAP_UPLOAD.stars JOIN stars AS s ON stars.id = TAP_UPLOAD.stars.id"


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("stars", rows(3))
    with serve(folder / "sky", "--anonymous-read") as served, requests.Session() as web:
        web.trust_env = False
        given = {"LANG": "ADQL", "FORMAT": "csv", "UPLOAD": "stars,param:t", "QUERY": QUERY}
        reply = web.post(f"{served['http']}/tap/sync", given, files={"t": "id,n\n1,1\n"})
    print(reply.text)
    return reply.ok and reply.text.split() != ["id", "1"]


if __name__ == "__main__":
    play(stands)
