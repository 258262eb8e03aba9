"""Reads a cluster's logs, to catch the steward in the act and to count what it did."""

import json
from collections import Counter
from contextlib import suppress
from datetime import datetime

# For each announcement of the steward's, the fields that count its work. A segment that waits for
# repair is counted again in each round.
UPKEEP = {
    "rewriting": {"divisions": "divisions", "merges": "merges"},
    "repairing": {"segments": "repairs"},
}


class Logs:
    """Reads only what is written from now on."""

    def __init__(self, folder, names):
        self.paths = {name: folder / "logs" / f"{name}.log" for name in names}
        self.offsets = {name: path.stat().st_size for name, path in self.paths.items()}

    def writer_of(self, message):
        """The name of a process that has logged this message since the last look, or None."""
        for name, path in self.paths.items():
            with path.open("rb") as file:
                file.seek(self.offsets[name])
                lines, newline, _ = file.read().rpartition(b"\n")
            self.offsets[name] += len(lines + newline)
            if f'"message":"{message}"'.encode() in lines:
                return name
        return None


def panics(folder):
    logs = sorted((folder / "logs").iterdir())
    return [f"{log.stem} panicked" for log in logs if b"panicked at" in log.read_bytes()]


def upkeep(paths, stretches):
    """The work that the steward began within any of these stretches of Unix seconds."""
    counts = Counter()
    for entry in (entry for path in paths for entry in _entries(path)):
        if fields := UPKEEP.get(entry.get("message")):
            instant = datetime.fromisoformat(entry["timestamp"]).timestamp()
            if any(began <= instant <= ended for began, ended in stretches):
                counts.update({noun: entry[field] for field, noun in fields.items()})
    return counts


def _entries(path):
    for line in path.read_bytes().splitlines():
        # A process that is killed may leave half a line.
        with suppress(ValueError):
            yield json.loads(line)
