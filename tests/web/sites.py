"""A running HTTP port as its clients see it, and the catalogs behind it."""

import json
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass

import pyarrow as pa
import requests

import skyweave
from tests.local_cluster import BINARY
from tests.skies import all_sky, crowds


def _named(table):
    """With ids that are text, and magnitudes of which some are null."""
    names = [f"J{number} <&>" for number in table["id"].to_pylist()]
    mag = table["mag"].to_numpy()
    return table.set_column(0, "id", pa.array(names)).set_column(
        3, "mag", pa.array(mag, mask=mag > 24)
    )


CATALOGS = {
    "optical": crowds(1),
    "infrared": crowds(2, first_id=10_000),
    "named": _named(crowds(3)),
    "survey": all_sky(4, 20_000),
}


@dataclass
class Site:
    http: str
    token: str | None
    """One that may only read, if the port wants any."""
    sky: skyweave.Sky
    """The same catalogs over Flight, with every right."""

    def session(self):
        session = requests.Session()
        if self.token:
            session.headers["Authorization"] = f"Bearer {self.token}"
        return session

    @property
    def root(self):
        """The address for a client that can be given nothing else."""
        return f"{self.http}/token/{self.token}" if self.token else self.http

    def stilts(self, task, *arguments, check=True):
        """Runs STILTS, which gives the token as a password if it sends no upload."""
        login = ["-Dstar.basicauth.user=ada", f"-Dstar.basicauth.password={self.token}"]
        line = ["stilts", *(login if self.token else []), task, *arguments]
        return subprocess.run(line, check=check, capture_output=True, text=True)


@contextmanager
def serve(store, *options):
    """Runs `skyweave serve`, and gives what it printed, and its `pid`."""
    line = [BINARY, "serve", "--store", store, "--http=127.0.0.1:0", "--json", *options]
    with subprocess.Popen(line, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline()) | {"pid": process.pid}
        finally:
            process.kill()
