"""If the first process to open a store has a slow clock, its batch is dated before it was sent,
and `at=` an earlier time then has that batch.
"""

import os
import time

import skyweave
from tests.known_issues._processes import ids, now, off_by, run, run_06
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    run_06("sky.ingest('s', star(1))")
    time.sleep(1)
    then = now()
    time.sleep(4)
    sent = now()
    run("sky.ingest('s', star(2))", off_by(-60))
    with skyweave.open("sky") as sky:
        dated = sky.batches("s")[-1].time
        try:
            found = ids(sky.search("s", at=then))
        except skyweave.NotFound as error:
            return seen(False, error)
    return seen(
        found != [1], f"row 2 was sent after {sent} and is dated {dated}; at={then} gives {found}"
    )


play(stands)
