"""A mirror answers a time after its last refresh with its last version, and gives other rows
for that time after the next refresh.
"""

import os
import shutil
import subprocess

import skyweave
from tests.known_issues._processes import ids, run
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)

    def refresh():
        shutil.rmtree("mirror", ignore_errors=True)
        subprocess.run(["cp", "-a", "sky", "mirror"], check=True)

    def ask():
        with skyweave.open("mirror") as sky:
            return ids(sky.search("s", at=then))

    run("sky.ingest('s', star(1))")
    refresh()
    then = run("sky.ingest('s', star(2)); print(sky.batches('s')[-1].time.isoformat())")
    try:
        first = ask()
    except skyweave.NotFound as error:
        return seen(False, error)
    refresh()
    second = ask()
    return seen(first != second, f"at={then} gave {first}, and then {second}")


if __name__ == "__main__":
    play(stands)
