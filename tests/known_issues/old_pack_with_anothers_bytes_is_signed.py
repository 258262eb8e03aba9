"""A node of 5aa71dc whose packs had each other's bytes before the upgrade gives wrong rows."""

import skyweave
from tests.backup import history
from tests.cluster import earlier_cluster
from tests.cluster.test_moving_from_etcd import started, unpacked
from tests.known_issues._scene import play


def stands(folder):
    with skyweave.open(folder / "new") as sky:
        version = earlier_cluster.live(sky)
        right = history.answers(sky, version)
    with unpacked("5aa71dc", old := folder / "old"):
        donor, *victims = sorted(old.glob("data/node-2/segments/*-0-22-0-*.pack"))
        for victim in victims:
            victim.write_bytes(donor.read_bytes())
        with started(old) as cluster, cluster.connect() as sky:
            answers = history.answers(sky, version)
    print("wrong answers:", wrong := [asked for asked in right if answers[asked] != right[asked]])
    return bool(wrong)


if __name__ == "__main__":
    play(stands)
