"""What a peer must do. To add one, write a module here with a `Runner`, and list it in `PEERS`."""

import importlib
import importlib.metadata
import os
import platform
from abc import ABC, abstractmethod
from pathlib import Path

from bench.peers.pairs import Pairs
from bench.peers.sphere import Cone

PEERS = ("skyweave", "scipy", "lsdb", "esutil", "q3c", "astropy", "stilts")


class Peer(ABC):
    """One tool, driven as well as we know how. A query ends with its pairs in our memory."""

    packages: tuple[str, ...] = ()
    """The Python distributions whose versions are recorded."""

    shares_pages = False
    """Whether its processes share memory, which a sum of resident sizes would count again."""

    def __init__(self, work: Path):
        self.work = work
        self.cores = len(os.sched_getaffinity(0))

    @abstractmethod
    def load(self, sky: Path) -> None:
        """Read, index or import both catalogs."""

    @abstractmethod
    def full(self, radius_arcsec: float) -> Pairs:
        """All (optical id, infrared id)."""

    @abstractmethod
    def field(self, cone: Cone, radius_arcsec: float) -> Pairs:
        """As `full`, for the optical rows inside the cone."""

    @abstractmethod
    def visit(self, path: Path, cone: Cone, radius_arcsec: float) -> Pairs:
        """All (detection id, id in either catalog), for a file of detections inside the cone."""

    def versions(self) -> dict[str, str]:
        """The version of everything that its speed depends on."""
        packages = ("numpy", "pyarrow", *self.packages)
        installed = {name: importlib.metadata.version(name) for name in packages}
        return {"python": platform.python_version(), **installed}

    def close(self) -> None:
        """End the processes that it started, if any."""
        return


def open_peer(name: str, work: Path, **settings) -> Peer:
    """Import only this peer, so that the others need not be installed."""
    return importlib.import_module(f"{__name__}.{name}").Runner(work, **settings)
