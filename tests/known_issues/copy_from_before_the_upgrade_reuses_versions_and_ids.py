"""A copy of an embedded store from before `upgrade finish` that is put back gives lost versions
and object ids to other rows.
"""

import os
import shutil
import subprocess

from tests.known_issues._processes import run, run_06
from tests.known_issues._scene import play
from tests.known_issues._watched import seen
from tests.local_cluster import BINARY


def stands(folder):
    os.chdir(folder)

    def copy(source, target):
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], check=True)

    def visit(n):
        return run(
            f"r = sky.ingest('s', star({n}), associate=1); "
            "print(r.version, r.objects['object_id'][0])"
        )

    run_06("sky.ingest('s', star(1), associate=1)")
    copy("sky", "saved")
    subprocess.run([BINARY, "upgrade", "finish", "--store", "sky"], check=True, capture_output=True)
    lost = visit(2)
    copy("saved", "sky")
    try:
        new = visit(3)
    except subprocess.CalledProcessError as error:
        return seen(False, error)
    return seen(
        new == lost,
        f"the version and object of the lost star were {lost}, and those of another are {new}",
    )


if __name__ == "__main__":
    play(stands)
