"""A drain that was confirmed can be undone by a second drain of its node, which is refused.

It depends on a race, so it can pass by luck.
"""

from concurrent.futures import ThreadPoolExecutor

from tests.known_issues._scene import play
from tests.local_cluster import Cluster

NAMES = ["node-0", "node-5", "node-0"]


def stands(folder):
    with Cluster(folder, "--nodes=10", "--gateways=2") as cluster, ThreadPoolExecutor(3) as pool:
        for attempt in range(150):
            drains = list(pool.map(lambda of: cluster.operate("drain", of, check=False), NAMES))
            status = {node["name"]: node["status"] for node in cluster.health()["nodes"]}
            for name, drain in zip(NAMES, drains, strict=True):
                if drain.returncode == 0 and status[name] == "serving":
                    print(f"in attempt {attempt}, {name} serves though its drain was confirmed")
                    return True
            for node in cluster.processes(role="node", rack="rack-0"):
                cluster.operate("join", node["address"])
        return False


if __name__ == "__main__":
    play(stands)
