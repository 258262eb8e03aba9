"""`skyweave match a.csv a.csv --left-unit deg --right-unit rad` reads both sides in degrees."""

import subprocess

from tests.known_issues._scene import play
from tests.local_cluster import BINARY

# In radians, the first row is where the second is in degrees.
TABLE = "id,ra,dec\n1,0.1,0.0\n2,5.729577951,0.0\n"
INVALID_INPUT = 2


def stands(folder):
    def match(right):
        (folder / right).write_text(TABLE)
        line = [
            BINARY,
            "match",
            "a.csv",
            right,
            "--radius=1",
            "--left-unit=deg",
            "--right-unit=rad",
        ]
        done = subprocess.run(line, cwd=folder, capture_output=True, text=True)
        print(f"a.csv with {right}:\n{done.stdout}{done.stderr}")
        return done

    with_itself, with_a_copy = match("a.csv"), match("copy.csv")
    with_a_copy.check_returncode()
    return with_itself.returncode != INVALID_INPUT and with_itself.stdout != with_a_copy.stdout


if __name__ == "__main__":
    play(stands)
