"""A program that reads only the head of a result through pyarrow's scanner should still exit."""

import subprocess
import sys

from tests.known_issues._scene import play

PROGRAM = """
import sys, numpy as np, pyarrow.dataset as ds, skyweave
sky, random = skyweave.open(sys.argv[1]), np.random.default_rng(0)
ra, dec = random.random((2, 50_000))
sky.ingest("stars", {"id": np.arange(50_000), "ra": 10 + ra, "dec": dec})
print(len(ds.Scanner.from_batches(sky.match("stars", "stars", 300)).head(3)), "rows", flush=True)
"""


def ending(store):
    with subprocess.Popen([sys.executable, "-c", PROGRAM, store], stdout=subprocess.PIPE) as child:
        try:
            assert child.stdout.readline() == b"3 rows\n"
            return child.wait(20)
        except subprocess.TimeoutExpired:
            return "still running after 20 s"
        finally:
            child.kill()


def stands(folder):
    endings = [ending(folder / f"store-{number}") for number in range(3)]
    print("after their last line, three such programs ended so:", endings)
    return any(endings)


if __name__ == "__main__":
    play(stands)
