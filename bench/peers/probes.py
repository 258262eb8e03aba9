"""Run one peer on small adversarial skies, and compare its answers with brute force."""

import argparse
import subprocess
import sys
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pyarrow as pa

from bench.peers.files import CATALOGS, write_catalog
from bench.peers.pairs import tally
from bench.peers.runners import PEERS, open_peer
from bench.peers.sphere import Cone, chord, move, unit_vectors

TIME_LIMIT_S = 120
TIMED_OUT = 124  # The exit code of timeout(1).

SEAM = [(0, dec) for dec in (-89.9, -60, -20, 0, 20, 60, 89.9)]
POLES = [(0, 90), (0, -90)]
# Where HEALPix's base cells meet, and where the faces of q3c's cube do.
HEALPIX_DEC = np.degrees(np.arcsin(2 / 3))
HEALPIX_CORNERS = [(ra, dec) for ra in (0, 90, 180, 270) for dec in (HEALPIX_DEC, -HEALPIX_DEC)]
HEALPIX_CORNERS += [(ra, 0) for ra in (45, 135, 225, 315)]
CUBE_DEC = np.degrees(np.arctan(0.5**0.5))
CUBE_CORNERS = [(ra, dec) for ra in (45, 135, 225, 315) for dec in (CUBE_DEC, -CUBE_DEC)]
CONE = Cone(100.0, 10.0, 1.0)
# Partitions small enough for these skies to have edges, and neighbours enough for their crowds.
LSDB_SETTINGS = {"partition_rows": 100, "neighbours": 64}


@dataclass
class Probe:
    """Two sides, each an array of (ra, dec), and the match to ask for."""

    sides: list[np.ndarray]
    radius_arcsec: float = 1
    cone: Cone | None = None
    lsdb_settings: dict = field(default_factory=dict)


def crowds(centres, spread_arcsec, left=(), right=()):
    """On each side, 60 rows near each centre, a thin background and that side's given rows."""
    rng = np.random.default_rng(7)

    def side(given):
        ra, dec = np.repeat(np.array(centres, float), 60, axis=0).T
        near = move(rng, ra, dec, spread_arcsec / 3600 * np.sqrt(rng.random(len(ra))))
        background = rng.uniform(0, 360, 300), np.degrees(np.arcsin(rng.uniform(-1, 1, 300)))
        return np.hstack([near, background, np.array(given, float).reshape(-1, 2).T])

    return [side(left), side(right)]


def lone_pairs(centres):
    """One pair 0.8 arcsec apart across each centre and nothing else, so most cells are empty."""
    ra, dec = np.array(centres, float).T
    return [np.array([ra + 1e-5, dec + arcsec / 3600]) for arcsec in (0.4, -0.4)]


def across_edge(cone):
    """Left rows 0.5 arcsec inside the cone, each facing a right row 0.5 arcsec outside."""

    def ring(arcsec):
        same_bearings = np.random.default_rng(0)
        distance_deg = np.full(100, cone.widened(arcsec).radius_deg)
        return np.array(move(same_bearings, cone.ra, cone.dec, distance_deg))

    return [ring(-0.5), ring(0.5)]


ON_SEAM = [(0, 20), (360, 20), (360 - 1e-12, 20)]
ON_POLES = [(0, 90), (123, 90), (0, -90), (321, -90)]
NANS = [(np.nan, 20), (0, np.nan)]
PROBES = {
    "ra_seam": Probe(crowds(SEAM, 3, ON_SEAM, ON_SEAM)),
    "poles": Probe(crowds(POLES, 3, ON_POLES, ON_POLES)),
    "healpix_corners": Probe(crowds(HEALPIX_CORNERS, 3, HEALPIX_CORNERS, HEALPIX_CORNERS)),
    "cube_corners": Probe(crowds(CUBE_CORNERS, 3, CUBE_CORNERS, CUBE_CORNERS)),
    "lone_pairs_at_corners": Probe(lone_pairs(HEALPIX_CORNERS)),
    "radius_over_margin": Probe(crowds(HEALPIX_CORNERS, 90), radius_arcsec=30),
    "no_margin": Probe(crowds(HEALPIX_CORNERS, 3), lsdb_settings={"margin_arcsec": 0}),
    "nan": Probe(crowds(SEAM, 3, NANS, NANS)),
    "dec_91": Probe(
        crowds(SEAM, 3, [(10, 91), (200, 89), (0, 90)], [(10, 91), (20, 91), (190, 89), (0, 90)])
    ),
    "cone_edge": Probe(across_edge(CONE), 2, CONE),
    "cone_edge_both_cut": Probe(across_edge(CONE), 2, CONE, {"cut_right": True}),
}


def brute_force(left, right, radius_arcsec) -> Counter:
    """Pairs of row numbers. A row with a NaN or |dec| > 90 matches nothing."""
    distances = np.linalg.norm(unit_vectors(*left)[:, None] - unit_vectors(*right), axis=2)
    valid = (abs(left[1]) <= 90)[:, None] & (abs(right[1]) <= 90)
    return tally(np.nonzero(valid & (distances <= chord(radius_arcsec / 3600))))


def verdict(name: str, probe: Probe, scratch: Path) -> str:
    """Whether the peer was right, was wrong or refused."""
    for catalog, (ra, dec) in zip(CATALOGS, probe.sides, strict=True):
        rows = {"id": np.arange(len(ra)), "ra": ra, "dec": dec, "mag": np.zeros(len(ra), "f4")}
        write_catalog(pa.table(rows), scratch / "sky" / catalog, parts=1)
    settings = LSDB_SETTINGS | probe.lsdb_settings if name == "lsdb" else {}
    with closing(open_peer(name, scratch, **settings)) as peer:
        try:
            peer.load(scratch / "sky")
            radius = probe.radius_arcsec
            found = tally(peer.field(probe.cone, radius) if probe.cone else peer.full(radius))
        except Exception as error:  # noqa: BLE001 (a refusal of any type is a result)
            return f"error: {type(error).__name__}: {' '.join(str(error).split())[:200]}"
    expected = brute_force(*probe.sides, probe.radius_arcsec)
    if found == expected:
        return f"right ({len(expected)} pairs)"
    missed, extra = (expected - found).total(), (found - expected).total()
    return f"WRONG: {missed} of {len(expected)} pairs missed, {extra} extra or repeated"


def isolated_verdict(name: str, probe: str) -> str:
    """As `verdict`, in a process of its own, since a peer may crash or hang."""
    command = [sys.executable, "-m", "bench.peers.probes", name, "--only", probe]
    # Unlike subprocess's own time limit, timeout(1) also ends the servers that a peer started.
    done = subprocess.run(
        ["timeout", str(TIME_LIMIT_S), *command], capture_output=True, text=True, check=False
    )
    if done.returncode == TIMED_OUT:
        return f"{probe}: HUNG for {TIME_LIMIT_S} s"
    if done.returncode:
        return f"{probe}: CRASHED with exit code {done.returncode}; see why with --only {probe}"
    return done.stdout.splitlines()[-1]


def main() -> None:
    """Print a line for each probe."""
    parser = argparse.ArgumentParser(prog="python -m bench.peers.probes", description=__doc__)
    parser.add_argument("peer", choices=PEERS)
    parser.add_argument("--only", choices=PROBES, help="run one probe, showing the peer's output")
    arguments = parser.parse_args()
    if arguments.only:
        with TemporaryDirectory(prefix="probe-") as scratch:
            outcome = verdict(arguments.peer, PROBES[arguments.only], Path(scratch))
        print(f"{arguments.only}: {outcome}")
        return
    for name, probe in PROBES.items():
        if arguments.peer == "lsdb" or not probe.lsdb_settings.get("cut_right"):
            print(isolated_verdict(arguments.peer, name), flush=True)


if __name__ == "__main__":
    main()
