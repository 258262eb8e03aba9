"""Decides which tests may run on a full machine: those that start no cluster and time nothing.

The rule errs one way. A test that is wrongly left out only runs later, among the fault tests.
"""

import ast
import re
from functools import cache
from pathlib import Path

ROOT = Path(__file__).parents[1]
# The other folders are about faults, servers and sharing. A new folder is left out too.
FOLDERS = {ROOT / "tests", ROOT / "tests/documents", ROOT / "tests/files"}
SIGNS_OF_TIMING = re.compile(
    r"(?i:(?<!local_)cluster|timeout|deadline|sleep|thread|signal|kill)"
    r"|\b(?:import|from) (?:time|timeit|asyncio|concurrent|multiprocessing|resource)\b"
    r"|eventually|Popen|\.now\("
)
# Tests take the command's path from here. Whatever else they take, they have to name.
LOCAL_CLUSTER = "tests.local_cluster"
# These name a cluster, but start one only for `sky`'s parameter of that name.
JUDGED_BY_PARAMETER = {"sky", "shared_folder"}


def is_untimed(path, parameters, fixtures=()):
    """Whether a test in this file, with these arguments, may have any number of neighbours."""
    return (
        path.parent in FOLDERS
        and parameters.get("sky", "embedded") == "embedded"
        and _timed_fixtures(path.parent).isdisjoint(fixtures)
        and shows_no_timing(path)
    )


@cache
def _timed_fixtures(folder):
    files = {folder / "conftest.py", ROOT / "tests/conftest.py"}
    return {
        node.name
        for file in filter(Path.exists, files)
        for node in ast.parse(file.read_text(encoding="utf-8")).body
        if isinstance(node, ast.FunctionDef) and SIGNS_OF_TIMING.search(ast.unparse(node))
    } - JUDGED_BY_PARAMETER


@cache
def shows_no_timing(path):
    """Looks through the file, and through all that it imports from the tests."""
    seen, waiting = set(), [path]
    while waiting:
        if (file := waiting.pop()) not in seen:
            seen.add(file)
            source = file.read_text(encoding="utf-8")
            if SIGNS_OF_TIMING.search(source):
                return False
            waiting += _imported_by(source)
    return True


def _imported_by(source):
    modules = set()
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            modules |= {each.name for each in node.names}
        elif isinstance(node, ast.ImportFrom):
            modules |= {str(node.module), *(f"{node.module}.{each.name}" for each in node.names)}
    files = (ROOT / f"{name.replace('.', '/')}.py" for name in modules - {LOCAL_CLUSTER})
    return [file for file in files if file.exists()]
