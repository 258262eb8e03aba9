"""A store that is only read, and only once after each start of its machine, never retracts its
old batches.
"""

import os
import time
import uuid

from tests.known_issues._processes import run
from tests.known_issues._scene import play
from tests.known_issues._watched import seen


def stands(folder):
    os.chdir(folder)
    run("sky.ingest('s', star(1)); sky.retain('s', days=3 / 86400)")
    counts = []
    for _ in range(4):
        time.sleep(4)
        (folder / "boot").write_text(f"{uuid.uuid4()}\n")
        boot = [
            "unshare",
            "-m",
            "sh",
            "-c",
            'mount --bind boot /proc/sys/kernel/random/boot_id && exec "$@"',
            "-",
        ]
        counts.append(run("print(sky.search('s').count())", before=boot))
    return seen(counts[-1] != "0", f"rows after each of four starts, all past the span: {counts}")


play(stands)
