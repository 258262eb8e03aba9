"""While a cluster has nodes of both releases, a visit whose radius is a column such as
`radius_arcmin` waits out its timeout and ends in doubt.
"""

import os

import numpy as np

import skyweave
from tests.known_issues._processes import all_sky, half_upgraded
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    stars = all_sky(20_000)
    with half_upgraded(stars | {"radius_arcmin": np.ones(20_000)}) as sky:
        try:
            receipt = sky.ingest(
                "v",
                {name: values[:200] for name, values in stars.items()},
                match={"g": skyweave.Match("radius_arcmin")},
            )
            return seen(False, receipt.matches["g"].num_rows)
        except (skyweave.OutcomeUnknown, skyweave.Unavailable) as error:
            return seen(True, repr(error))


if __name__ == "__main__":
    play(stands)
