"""The sky's functions refuse an upload's `ra` if it has no unit and just the range of the sky in
radians. But they take its `avg(ra)` for degrees."""

import numpy as np

import skyweave
from tests.known_issues._scene import fails, play

TABLES = {"t": {"ra": np.linspace(0, 6.28, 500), "dec": np.linspace(-1.5, 1.5, 500)}}


def stands(folder):
    with skyweave.open(folder / "sky") as sky:

        def is_refused(position):
            text = f"SELECT distance({position}, 0, 0) FROM t"
            return fails(text, lambda: sky.sql(text, tables=TABLES).to_arrow())

        assert is_refused("ra, dec")
        return not is_refused("avg(ra), avg(dec)")


if __name__ == "__main__":
    play(stands)
