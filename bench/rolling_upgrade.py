"""Upgrades a local cluster from one build to another, a rack at a time, during a camera's night.

The old build sends the night, and this fails if a batch does or an answer is wrong.

    python -m bench.rolling_upgrade OLD NEW --work /var/tmp/upgrade --story rack-dies
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

STORIES = ("finish", "go-back", "rack-dies")
PATIENCE_SECONDS, SECONDS_BETWEEN_RACKS = 300, 8


class Site:
    """A local cluster that was started on the old build."""

    def __init__(self, old: Path, folder: Path, nodes: int) -> None:
        self.old, self.folder, self.began = old, folder, time.monotonic()
        up = self.cluster(old, "up", f"--nodes={nodes}", "--json")
        self.access = ["--url", json.loads(up)["url"], "--token", json.loads(up)["token"]]
        self.racks = sorted({process["rack"] for process in json.loads(up)["nodes"]})

    def cluster(self, build: Path, *words: str) -> str:
        line = [str(build), "cluster", *words, "--dir", str(self.folder)]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout

    def operate(self, *words: str) -> subprocess.CompletedProcess[str]:
        line = [str(self.old), *words, *self.access]
        return subprocess.run(line, check=False, capture_output=True, text=True)

    def say(self, what: str) -> None:
        print(f"{time.monotonic() - self.began:6.1f} s  {what.strip()}", flush=True)

    def restart(self, rack: str, build: Path) -> None:
        self.cluster(build, "restart", "--rack", rack)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self.operate("health", "--check").returncode != 0:
            assert time.monotonic() < deadline, "the cluster does not become healthy"
            time.sleep(0.5)
        self.say(f"{rack} runs {build}, and the cluster is healthy")
        time.sleep(SECONDS_BETWEEN_RACKS)

    def kill(self, rack: str) -> None:
        for process in json.loads(self.cluster(self.old, "status", "--json"))["nodes"]:
            if process["rack"] == rack:
                os.kill(process["pid"], signal.SIGKILL)
        self.say(f"{rack} has died")

    def finish(self, *, succeeds: bool) -> None:
        finishing = self.operate("upgrade", "finish")
        self.say(finishing.stdout + finishing.stderr)
        assert (finishing.returncode == 0) == succeeds

    def status(self) -> Any:
        return json.loads(self.operate("upgrade", "status", "--json").stdout)


def tell(site: Site, new: Path, story: str) -> None:
    """Does what the operator of `story` does."""
    first, rest, level = site.racks[:3], site.racks[3:], site.status()["level"]
    for rack in first:
        site.restart(rack, new)
    site.finish(succeeds=False)
    if story == "go-back":
        for rack in reversed(first):
            site.restart(rack, site.old)
        assert site.status()["newest_level"] == level
        return
    if story == "rack-dies":
        site.kill(rest[0])
        time.sleep(15)
        site.finish(succeeds=False)
    for rack in rest:
        site.restart(rack, new)
    site.finish(succeeds=True)
    assert site.status()["level"] == level + 1


def main() -> int:
    """Any further options are those of `skyweave bench camera`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the `skyweave` of the last release")
    parser.add_argument("new", type=Path, help="one whose level is higher")
    parser.add_argument("--work", type=Path, required=True, help="a new folder for the cluster")
    parser.add_argument("--story", choices=STORIES, default=STORIES[0])
    parser.add_argument("--nodes", type=int, default=10)
    options, of_camera = parser.parse_known_args()
    site = Site(options.old, options.work, options.nodes)
    line = [options.old, "bench", "camera", *of_camera, *site.access]
    night = subprocess.Popen(line, stderr=subprocess.PIPE, text=True)
    try:
        assert night.stderr and any("playing" in said for said in night.stderr)
        time.sleep(5)
        tell(site, options.new, options.story)
        assert night.poll() is None, "the night ended first; give more --seconds"
        sys.stderr.writelines(night.stderr)
        return night.wait()
    finally:
        night.kill()
        site.cluster(options.old, "down")


if __name__ == "__main__":
    sys.exit(main())
