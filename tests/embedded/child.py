"""Running a test's code in another Python process."""

import subprocess
import sys
import textwrap
from pathlib import Path

_PROJECT = Path(__file__).parents[2]


def start(code, *arguments):
    """Starts `code`, which finds `skyweave`, `sys` and its `arguments` ready."""
    program = f"import sys, skyweave\narguments = sys.argv[1:]\n{textwrap.dedent(code)}"
    return subprocess.Popen(
        [sys.executable, "-u", "-c", program, *map(str, arguments)],
        cwd=_PROJECT,
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )


def finish(child):
    """The output of a child that must end by itself, and cleanly."""
    try:
        output, errors = child.communicate(timeout=120)
    finally:
        child.kill()
    assert child.returncode == 0, errors
    return output


def run(code, *arguments):
    return finish(start(code, *arguments))
