"""`nanvl(id, 0)` gives a double, and so changes a long id."""

import skyweave
from tests.known_issues._scene import fails, play

ID = 5853498713190525697


def stands(folder):
    with skyweave.open(folder / "sky") as sky:

        def ask():
            answer = sky.sql("SELECT nanvl(id, 0) AS id FROM t", tables={"t": {"id": [ID]}})
            return int(answer.to_arrow()["id"][0].as_py())

        if fails("nanvl", ask):
            return False
        print(f"{ID} came back as {ask()}")
        return ask() != ID


if __name__ == "__main__":
    play(stands)
