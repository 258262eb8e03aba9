"""The default of `lag` is cast to its column's type, even where that changes what it means."""

from datetime import datetime

import skyweave
from tests.known_issues._scene import play

TABLE = {"id": [1], "seen": [datetime.fromisoformat("2021-01-02T03:00:00")]}


def stands(folder):
    with skyweave.open(folder / "store") as sky:

        def answer(call):
            """The only value, or None if the statement is refused."""
            statement = f"SELECT {call} OVER (ORDER BY id) AS before FROM t"
            try:
                value = sky.sql(statement, tables={"t": TABLE}).to_arrow()["before"][0].as_py()
            except skyweave.InvalidInput:
                value = None
            print(f"{call}: {value}")
            return value

        time, number = answer("lag(seen, 1, 2021-01-01)"), answer("lag(id, 1, 1.5)")
        return time is not None or number not in (None, 1.5)


if __name__ == "__main__":
    play(stands)
