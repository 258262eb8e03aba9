"""While a process of release 0.6 writes to a store, the present time can give another version
later.
"""

import os
import subprocess
import time

import skyweave
from tests.known_issues._processes import line, now, old_command, run_06
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    run_06("sky.ingest('s', star(1))")
    python = old_command().with_name("python")
    writer = subprocess.Popen(
        line("end = time.time() + 20\nwhile time.time() < end: sky.ingest('s', star(1))", python)
    )
    answers = []
    with skyweave.open("sky") as sky:
        while writer.poll() is None:
            then = now()
            answers.append((then, sky.search("s", at=then).version))
            time.sleep(0.002)
        assert writer.returncode == 0
        changed = [
            (str(then), first, later)
            for then, first in answers
            if (later := sky.search("s", at=then).version) != first
        ]
    return seen(
        bool(changed),
        f"{len(changed)} of {len(answers)} times gave another version later: {changed[:2]}",
    )


play(stands)
