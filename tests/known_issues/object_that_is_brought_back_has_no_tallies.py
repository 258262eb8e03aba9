"""A withdrawn object that is brought back by an upsert has no detections counted, and no first
or last time.
"""

import os

import skyweave
from tests.known_issues._processes import star
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    with skyweave.open("sky") as sky:
        for n in range(3):
            sky.ingest(
                "s",
                star(1) | {"id": [n], "mjd": [61000.0 + n]},
                associate=skyweave.Associate(1.0, time="mjd"),
            )
        (old,) = sky.search("s@objects").to_arrow().to_pylist()
        sky.withdraw("s@objects", ids=[old["object_id"]])
        try:
            sky.ingest(
                "s@objects", {name: [old[name]] for name in ("object_id", "ra", "dec")}, upsert=True
            )
        except skyweave.Error as error:
            return seen(False, error)
        (new,) = sky.search("s@objects").to_arrow().to_pylist()
        return seen(new != old, f"it was {old}, and is {new}")


if __name__ == "__main__":
    play(stands)
