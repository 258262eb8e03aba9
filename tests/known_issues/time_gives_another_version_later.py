"""A time that has been answered can give another version later, if a writer's clock is up to
two seconds slow.
"""

import os
import subprocess
import time

import skyweave
from tests.known_issues._processes import ids, line, now, off_by, star
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    with skyweave.open("sky") as sky:
        sky.ingest("s", star(1))
        writer = subprocess.Popen(
            line("print(flush=True); input(); sky.ingest('s', star(2))"),
            env=off_by(-1.8),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        writer.stdout.readline()
        time.sleep(2.5)
        then = now()
        first = ids(sky.search("s", at=then))
        writer.communicate("\n")
        assert writer.returncode == 0
        try:
            second = ids(sky.search("s", at=then))
        except skyweave.NotFound as error:
            return seen(False, error)
    return seen(first != second, f"at={then} gave {first}, and then {second}")


play(stands)
