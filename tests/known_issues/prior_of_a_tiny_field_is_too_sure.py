"""A `Prior` measures far too low a density in a field of three rows, or of 10 arcseconds."""

import numpy as np

import skyweave
from tests.known_issues._scene import play


def is_too_sure(rows, width_arcsec):
    random, width = np.random.default_rng(1), width_arcsec / 3600
    left, right = (
        {"ra": 40 + width * random.random(count), "dec": 1 + width * random.random(count)}
        for count in (200, rows)
    )
    asked = {"sigma": 5, "find": "best", "error": width_arcsec / rows**0.5 / 6, "right_error": 1e-3}
    measured, known = (
        skyweave.match(left, right, prior=skyweave.Prior(0.5, density), **asked).to_pandas().p_any
        for density in (None, rows / width**2)
    )
    print(f"the mean p_any is {measured.mean():.2f}, and {known.mean():.2f} by the true density")
    return measured.mean() > known.mean() + 0.15


def stands(folder):
    return is_too_sure(3, 180) | is_too_sure(30, 10)


if __name__ == "__main__":
    play(stands)
