"""While a cluster has nodes of both releases, a condition such as `mag != 'NaN'` passes only
the rows on the new ones.
"""

import os

import skyweave
from tests.known_issues._processes import all_sky, half_upgraded
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    with half_upgraded(all_sky(n := 20_000)) as sky:
        try:
            found = sky.search("g", where="mag != 'NaN'").count()
        except skyweave.Error as error:
            return seen(False, error)
    return seen(found not in (0, n), f"{found} of {n} rows, all of which have a mag")


if __name__ == "__main__":
    play(stands)
