"""`t < '9999-12-31'` is refused if `t` is in nanoseconds."""

import pyarrow as pa

import skyweave
from tests.known_issues._scene import fails, play, rows

STATEMENT = "SELECT id FROM visits WHERE t < '9999-12-31'"


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("visits", rows(2) | {"t": pa.array([1, 2], pa.timestamp("ns"))})
        return fails(STATEMENT, lambda: sky.sql(STATEMENT).to_arrow())


if __name__ == "__main__":
    play(stands)
