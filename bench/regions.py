"""Times 10,000 alerts against 100 maps of probability, beside mocpy, and checks every answer.

    python -m bench.regions --work /var/tmp/bench [MAP.fits ...]

Without files it makes multi-order maps of LIGO's size. Files are used in turn, up to 100.
"""

import argparse
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import mocpy
import numpy as np
import pyarrow as pa
from astropy import units as u
from astropy.table import Table

import skyweave

MAPS, ALERTS, ROUNDS, LEVEL = 100, 10_000, 9, 0.9


def make_map(path: Path, random: np.random.Generator) -> Path:
    """A round peak, whose 90% region has 14 to 3,000 square degrees, in 19,200 pixels."""
    from cdshealpix import nested

    ra, dec = random.uniform(0, 2 * np.pi), np.arcsin(random.uniform(-1, 1))
    width = np.radians(15 ** random.random())
    pixels, uniq, density, area = np.arange(3072), [], [], []
    for order in range(4, 12):
        lon, lat = (each.rad for each in nested.healpix_to_lonlat(pixels, order))
        cosine = np.sin(lat) * np.sin(dec) + np.cos(lat) * np.cos(dec) * np.cos(lon - ra)
        kept = np.argsort(cosine)[: 3072 if order == 11 else 2304]
        uniq += [4 * 4**order + pixels[kept]]
        density += [np.exp((cosine[kept] - 1) / width**2)]
        area += [np.full(len(kept), np.pi / 3 / 4**order)]
        pixels = (4 * np.delete(pixels, kept)[:, None] + np.arange(4)).ravel()
    values = np.concatenate(density)
    values /= values @ np.concatenate(area)
    Table({"UNIQ": np.concatenate(uniq), "PROBDENSITY": values}).write(path)
    return path


def contour(path: Path) -> Any:
    """The MOC of a multi-order map's 90% region, as a broker keeps it."""
    table = Table.read(path)
    uniq = np.asarray(table["UNIQ"], np.uint64)
    order = (np.log2(uniq // 4) // 2).astype(int)
    values = np.asarray(table["PROBDENSITY"], float) * np.pi / 3 / 4.0**order
    return mocpy.MOC.from_valued_healpix_cells(
        uniq, values, max_depth=int(order.max()), cumul_to=LEVEL, strict=True, no_split=True
    )


def timed(work: Callable[[], Any], times: list[tuple[float, float]]) -> Any:
    began = time.perf_counter(), time.process_time()
    result = work()
    times.append((time.perf_counter() - began[0], time.process_time() - began[1]))
    return result


def by_mocpy(contours: dict[str, Any], alerts: pa.Table) -> dict[str, Any]:
    ra, dec = np.asarray(alerts["ra"]) * u.deg, np.asarray(alerts["dec"]) * u.deg
    return {name: moc.contains_lonlat(ra, dec) for name, moc in contours.items()}


def by_query(sky: skyweave.Sky, alerts: pa.Table) -> pa.Table:
    return sky.match(alerts, "watch", skyweave.Within(LEVEL)).to_arrow()


def by_receipt(sky: skyweave.Sky, alerts: pa.Table) -> pa.Table:
    return sky.ingest("alerts", alerts, match={"watch": skyweave.Within(LEVEL)}).matches["watch"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("maps", type=Path, nargs="*")
    options = parser.parse_args()
    random = np.random.default_rng(options.seed)
    times: dict[str, list[tuple[float, float]]] = {}
    with tempfile.TemporaryDirectory(dir=options.work) as work, skyweave.open(f"{work}/sky") as sky:
        files = options.maps or [make_map(Path(work, f"{n}.fits"), random) for n in range(MAPS)]
        maps = {f"map {number}": files[number % len(files)] for number in range(MAPS)}
        contours = timed(
            lambda: {name: contour(path) for name, path in maps.items()},
            times.setdefault("mocpy: make contours", []),
        )
        timed(partial(sky.put_regions, "watch", maps), times.setdefault("put_regions", []))
        for _ in range(ROUNDS):
            ra, sine = random.uniform(0, 360, ALERTS), random.uniform(-1, 1, ALERTS)
            alerts = pa.table({"id": range(ALERTS), "ra": ra, "dec": np.degrees(np.arcsin(sine))})
            inside = timed(partial(by_mocpy, contours, alerts), times.setdefault("mocpy", []))
            truth = {(int(id), name) for name in inside for id in np.flatnonzero(inside[name])}
            for label, ask in ("sky.match", by_query), ("ingest with its receipt", by_receipt):
                table = timed(partial(ask, sky, alerts), times.setdefault(label, []))
                found = zip(
                    table["left_id"].to_pylist(), table["right_id"].to_pylist(), strict=True
                )
                if len(table) != len(truth) or set(found) != truth:
                    raise SystemExit(f"{label} has {len(table)} pairs, and mocpy {len(truth)}")
    print(f"Every answer agreed. The last had {len(truth)} pairs.")
    print(f"{'milliseconds':24}{'first':>9}{'median':>9}{'worst later':>13}{'median CPU':>12}")
    for label, each in times.items():
        wall, cpu = 1000 * np.array(each).T
        worst = wall[1:].max(initial=0)
        print(f"{label:24}{wall[0]:9.1f}{np.median(wall):9.1f}{worst:13.1f}{np.median(cpu):12.1f}")


if __name__ == "__main__":
    main()
