"""`t + INTERVAL '1 day'` is refused for a column in Chilean time, if one row lands on a change of
clocks. So is a window that reaches a day back."""

import numpy as np
import pyarrow as pa

import skyweave
from tests.known_issues._scene import fails, play, rows

HOURS = 8760
VALUES = [
    "t + INTERVAL '1 day'",
    "count(*) OVER (ORDER BY t RANGE BETWEEN INTERVAL '1 day' PRECEDING AND CURRENT ROW)",
]


def stands(folder):
    times = pa.array(1704069000 + 3600 * np.arange(HOURS), pa.timestamp("s", "America/Santiago"))
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("visits", rows(HOURS) | {"t": times})

        def is_refused(value):
            return fails(value, lambda: sky.sql(f"SELECT {value} FROM visits").to_arrow())

        return sum(map(is_refused, VALUES)) > 0


if __name__ == "__main__":
    play(stands)
