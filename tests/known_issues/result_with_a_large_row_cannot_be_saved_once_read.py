"""A result that has a row of over 8 MiB can be saved only until it has been read."""

import sys

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("a", rows(150_000) | {"s": ["x" * 70] * 150_000})
        result = sky.sql("SELECT array_agg(s) FROM a")
        if "--control" not in sys.argv:
            result.to_arrow()
        return fails("the save", lambda: result.save("names"))


if __name__ == "__main__":
    play(stands)
