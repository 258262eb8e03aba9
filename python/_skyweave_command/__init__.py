"""The `skyweave` command that pip installs, which runs in the package's extension module.

This is outside the package, because importing that imports pyarrow. The command has no use for it,
and it would cost every process of a cluster time and memory.
"""

import os
import signal
import sys
from importlib.machinery import PathFinder
from importlib.util import find_spec, module_from_spec
from types import ModuleType


def main() -> None:
    """Runs the command line. It does not return."""
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    _fill_closed_streams()
    # `skyweave kafka` runs in Python, and pip does not always put this script beside its own.
    os.environ.setdefault("SKYWEAVE_PYTHON", sys.executable)
    _extension().run_command(os.path.realpath(sys.argv[0]), sys.argv)


def _fill_closed_streams() -> None:
    """Does what a Rust program does as it starts.

    If standard output were left closed, the next file to be opened would take its number, and
    what the command prints would be written into that file.
    """
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def _extension() -> ModuleType:
    """Loads `skyweave._native` without running the package's `__init__.py`."""
    package = find_spec("skyweave")
    spec = package and PathFinder.find_spec("skyweave._native", package.submodule_search_locations)
    if not spec or not spec.loader:
        sys.exit("error: the skyweave package is incomplete; install it again")
    module = module_from_spec(spec)
    spec.loader.exec_module(module)
    return module
