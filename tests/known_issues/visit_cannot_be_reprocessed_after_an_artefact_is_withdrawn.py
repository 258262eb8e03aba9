"""A visit with `new_id` cannot be replaced or upserted once one of its objects has been
withdrawn.
"""

import os

import skyweave
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    rule, visit = (
        skyweave.Associate(1.0, new_id="id"),
        {"id": [1, 2], "ra": [1.0, 2.0], "dec": [5.0, 5.0]},
    )
    with skyweave.open("sky") as sky:
        sky.ingest("s", visit, key="v", associate=rule)
        sky.withdraw("s@objects", ids=[2])
        try:
            return seen(False, sky.ingest("s", visit, key="v-again", associate=rule, replaces="v"))
        except skyweave.Conflict as error:
            return seen(True, error)


if __name__ == "__main__":
    play(stands)
