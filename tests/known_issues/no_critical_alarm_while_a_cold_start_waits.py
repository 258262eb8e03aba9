"""While a cold start waits for a member of the ledger, no gateway gives its metrics, so only a
warning fires and no critical alarm.
"""

import time

import requests

from tests.known_issues._scene import play
from tests.known_issues._watched import Watched, seen


def stands(folder):
    with Watched(folder, "--gateways=1") as cluster:
        [member, *rest] = cluster.processes(role="ledger") + cluster.processes(role="gateway")
        cluster.send([member, *rest])
        for process in rest:
            cluster.command("start", process["name"])
        time.sleep(5)
        return seen(not has_metrics(cluster), "it asked a gateway for its metrics")


def has_metrics(cluster):
    page, token = f"{cluster.description['http']}/metrics", cluster.description["token"]
    return "skyweave_serving 0" in requests.get(page, auth=("", token), timeout=60).text


if __name__ == "__main__":
    play(stands)
