"""TAP gives a pandas `Period` as a bare count of months, where a written file has its date."""

import pandas as pd
import requests

import skyweave
from tests.known_issues._scene import play, rows
from tests.web.sites import serve


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("visits", pd.DataFrame(rows(1) | {"seen": [pd.Period("2024-06")]}))
    with serve(folder / "sky", "--anonymous-read") as site, requests.Session() as web:
        web.trust_env = False
        asked = {"LANG": "ADQL", "FORMAT": "csv", "QUERY": "SELECT seen FROM visits"}
        answer = web.get(f"{site['http']}/tap/sync", params=asked)
    answer.raise_for_status()
    print(f"June 2024 came back as {answer.text.split()[-1]}")
    return "2024-06" not in answer.text


if __name__ == "__main__":
    play(stands)
