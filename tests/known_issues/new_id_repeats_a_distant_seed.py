"""A detection whose `new_id` is that of a seeded object far away founds a second object with it."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    with skyweave.open(folder) as sky:
        sky.ingest("sources@objects", {"id": [1], "ra": [200.0], "dec": [20.0]}, key="seed")
        visit = {"id": [1], "ra": [10.0], "dec": [20.0]}
        rule = skyweave.Associate(1.0, new_id="id")
        fails("the visit", lambda: sky.ingest("sources", visit, key="visit", associate=rule))
        ids = sky.search("sources@objects").to_arrow()["object_id"].to_pylist()
    print("the objects' ids:", ids)
    return len(set(ids)) < len(ids)


if __name__ == "__main__":
    play(stands)
