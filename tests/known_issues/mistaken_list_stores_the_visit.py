"""A visit is stored although its match has a condition that fails on every row."""

import skyweave
from tests.known_issues._scene import fails, play


def stands(folder):
    row = {"id": [1], "ra": [10.0], "dec": [20.0], "mjd": [61000.0], "n": [3]}
    with skyweave.open(folder / "sky") as sky:

        def stored(where):
            wanted = {"night": skyweave.Match(1, where={"right": where})}
            failed = fails(
                where, lambda: sky.ingest("night", row, key=where, match=wanted).matches["night"]
            )
            return failed and sky.receipt("night", where) is not None

        sky.ingest("night", row, key="0")
        return stored("mjd in (60000, '2026-01-01')") | stored("n % 0 = 1")


if __name__ == "__main__":
    play(stands)
