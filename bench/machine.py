"""The cores that a benchmark runs on."""

import os
import platform
import re
from pathlib import Path


def pin(cores: int) -> None:
    """Confine this process and its future children to the first `cores` that it may use."""
    allowed = sorted(os.sched_getaffinity(0))
    if not 0 < cores <= len(allowed):
        raise SystemExit(f"cannot use {cores} cores: give --cores from 1 to {len(allowed)}")
    os.sched_setaffinity(0, allowed[:cores])


def describe() -> dict:
    """What a reader needs to compare figures from two machines."""
    model = re.search(r"^model name\s*: (.*)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return {
        "cpu": model[1] if model else platform.machine(),
        "cores": sorted(os.sched_getaffinity(0)),
        "memory_bytes": os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"),
        "system": platform.platform(),
    }
