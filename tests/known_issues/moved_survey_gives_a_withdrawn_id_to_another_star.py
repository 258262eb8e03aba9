"""After a survey's detections and objects have been copied to another store, the id of an
object that was withdrawn before can go to another star.
"""

import os

import skyweave
from tests.known_issues._processes import star
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    rule = skyweave.Associate(1.0, new_id="name")
    with skyweave.open("sky") as sky, skyweave.open("elsewhere") as other:
        for n in (1, 2, 3):
            sky.ingest("s", star(n) | {"name": [n]}, id="id", associate=rule)
        sky.withdraw("s@objects", ids=[2])
        other.ingest("s@objects", sky.search("s@objects").to_arrow(), key="copy")
        other.ingest("s", sky.search("s").to_arrow(), key="copy", id="id")
        store = other
        try:
            store.ingest("s", star(9) | {"name": [2]}, id="id", associate=rule)
        except skyweave.Conflict as error:
            return seen(False, error)
        curve = store.search("s", where="object_id = 2").to_arrow()["ra"].to_pylist()
    return seen(len(curve) > 1, f"object 2 has detections at RA {curve}")


if __name__ == "__main__":
    play(stands)
