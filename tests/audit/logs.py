"""Reads a cluster's logs, to catch the steward in the act, count its work or explain a failure."""

import json
import re
from collections import Counter, defaultdict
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


def complaints(folder):
    """A line for each kind of warning in the logs: how often, from when to when, and from whom."""
    seen = defaultdict(list)
    for path in sorted((folder / "logs").iterdir()):
        for entry in _entries(path):
            if entry.get("level") in ("WARN", "ERROR"):
                kind = re.sub(r"\d+", "N", f"{entry.get('message')} {entry.get('error', '')}")
                seen[kind].append((entry["timestamp"][11:19], path.stem))
    for kind, each in sorted(seen.items(), key=lambda item: min(item[1])):
        writers = " ".join(sorted({name for _, name in each}))
        yield f"{min(each)[0]} to {max(each)[0]}, {len(each)} times: {kind} ({writers})"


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
