"""Users who fetch large answers again and again, each in a process, for parsing holds the GIL."""

import itertools
import os
import pickle
import shutil
import time
import warnings
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from tests.audit.digests import Digest
from tests.audit.web import files, services, tables
from tests.audit.web.gate import CLOSED, Gate, Tap
from tests.audit.web.questions import CATALOGS, CONE, NEAREST, PAIRS, UPLOADED, WIDE_PAIRS
from tests.audit.web.record import ENDLESS_SECONDS, Fetch, Job
from tests.web.console.browser import chromium
from tests.web.sites import Site

OVER_HTTP = {
    "TAP sync": (services.tap_sync, [*CATALOGS, CONE, PAIRS]),
    "TAP upload": (services.tap_sync, [UPLOADED]),
    "TAP job": (services.tap_job, [CONE, PAIRS]),
    "TAP job with an upload": (services.tap_job, [UPLOADED]),
    "cone search": (services.cone_search, [CONE]),
    "xMatch": (services.xmatch, [UPLOADED, UPLOADED, PAIRS, NEAREST]),
    "TAP CSV": (services.tap_csv, [CATALOGS[0], PAIRS, WIDE_PAIRS]),
    "xMatch CSV": (services.xmatch_csv, [WIDE_PAIRS, WIDE_PAIRS, NEAREST]),
    "console": (files.download, [WIDE_PAIRS]),
}
WAYS = OVER_HTTP | {
    "export HATS": (partial(files.export, [""]), CATALOGS),
    "export a file": (partial(files.export, [".parquet", ".fits", ".csv"]), CATALOGS),
    "killed export": (files.killed_export, CATALOGS),
    "write FITS": (partial(files.write, ".fits"), [WIDE_PAIRS, WIDE_PAIRS, CONE]),
    "write VOTable": (partial(files.write, ".vot"), [CATALOGS[0], CONE, NEAREST]),
    "write ECSV": (partial(files.write, ".ecsv"), [CATALOGS[0], CONE, PAIRS]),
}
READERS = [
    ["TAP sync", "TAP upload"],
    ["TAP job"],
    ["TAP job with an upload"],
    ["cone search", "xMatch"],
    ["TAP CSV", "xMatch CSV"],
    ["console"],
    ["export HATS", "export a file", "export HATS", "killed export"],
    ["write FITS", "write VOTable", "write ECSV"],
]
REST_SECONDS = 0.2
HASTE = 0.15
# Skyweave's own client would wait out its timeout for rows that are lost for good.
DOOMED_SECONDS = 5
WORKING, DOOMED, DONE = range(3)


@dataclass
class Reader:
    user: str
    ways: list[str]
    token: str
    strangers: list[str]
    gateways: list[dict]
    binary: Path
    folder: Path
    upload: np.ndarray
    random: np.random.Generator
    gate: Gate
    seat: int
    # These are shared with the nemesis's process.
    stage: Any
    rounds: Any
    jobs: list[Job] = field(default_factory=list)

    def work(self):
        warnings.simplefilter("ignore")
        os.environ["no_proxy"] = "127.0.0.1"
        uses = []
        with ExitStack() as stack:
            self.browser = cache(lambda: stack.enter_context(chromium()))
            for way in itertools.cycle(self.ways):
                if self.stage.value == DONE:
                    break
                uses.append(Use(self, way, self.folder / str(len(uses))))
                uses[-1].make()
                self.rounds.value += 1
                time.sleep(REST_SECONDS)
        # Work that went on behind a failure's back has had all night to leave its file.
        for use in uses:
            use.note_leftovers()
        shutil.rmtree(self.folder)
        notes = [use.call for use in uses], self.jobs
        self.folder.with_suffix(".pickle").write_bytes(pickle.dumps(notes))


class Use:
    """One call, with all that a way needs in order to make it."""

    # The answer from when a client has taken it for whole, in case it then proves unreadable.
    TAKEN = Digest(-1, 0)

    def __init__(self, reader, way, folder):
        self.reader, self.folder, self.older, self.litter = reader, folder, None, ""
        self.question, self.gateway = self.pick(WAYS[way][1]), self.pick(self.gateways)
        name = self.gateway["name"] if way in OVER_HTTP else None
        self.call = Fetch(way=way, question=self.question, gateway=name)
        self.call.timeout_seconds = ENDLESS_SECONDS
        if name is None and self.stage.value == DOOMED:
            self.call.timeout_seconds, self.call.may_fail = DOOMED_SECONDS, True
        elif name is None and self.random.random() < HASTE:
            self.call.timeout_seconds, self.call.may_fail = 10 ** self.random.uniform(-1.7, 0), True

    def __getattr__(self, name):
        return getattr(self.reader, name)

    def pick(self, choices):
        return choices[self.random.integers(len(choices))]

    def make(self):
        call = self.call
        self.folder.mkdir(parents=True)
        with closing(Tap(self.gate, self.seat, call)) as self.tap:
            if call.gateway:
                address = self.tap.before(self.gateway["http"].removeprefix("http://"))
                self.site = Site(f"http://{address}", self.token, None)
            else:
                addresses = (self.tap.before(each["address"]) for each in self.gateways)
                self.url = "grpc://" + ",".join(addresses)
                self.gate.wait_while(self.seat, CLOSED)
            call.began = time.monotonic()
            try:
                table = WAYS[call.way][0](self)
                call.ended, call.answer = min(call.ended, time.monotonic()), self.TAKEN
                call.answer = tables.digest(self.question, table)
            except Exception as error:  # noqa: BLE001  The checker judges it.
                call.ended = min(call.ended, time.monotonic())
                call.error, call.message = type(error).__name__, str(error)[:1000]
        self.note_leftovers()
        if call.answer:
            shutil.rmtree(self.folder)

    def note_leftovers(self):
        if not self.call.answer:
            self.call.leftovers += files.leftovers(self.folder, self.older, self.litter)
