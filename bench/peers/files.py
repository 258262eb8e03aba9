"""A sky on disk: optical/, infrared/, night/visit-NN.parquet and night/cones.json."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bench.peers.sphere import Cone

CATALOGS = ("optical", "infrared")
COLUMNS = ["id", "ra", "dec"]


def read(path: Path):
    """The (ids, ra, dec) of a Parquet file or folder."""
    return tuple(column.to_numpy() for column in pq.read_table(path, columns=COLUMNS).columns)


def read_sorted(path: Path):
    """As `read`, in declination bands of 0.1 degrees: cache locality speeds up every peer."""
    ids, ra, dec = read(path)
    order = np.argsort(np.floor(dec * 10) * 360 + ra)
    return ids[order], ra[order], dec[order]


def write_catalog(rows: pa.Table, folder: Path, parts: int) -> None:
    """Write the rows to a new folder, as `parts` files of about equal size."""
    folder.mkdir(parents=True)
    step = -(-len(rows) // parts)
    for part in range(parts):
        path = folder / f"part-{part:02}.parquet"
        pq.write_table(rows.slice(part * step, step), path, use_dictionary=False)


def read_night(sky: Path) -> list[tuple[Path, Cone]]:
    """Each visit's file and the field that it covers."""
    cones = json.loads((sky / "night/cones.json").read_text())
    return [(_visit_path(sky, number), Cone(*cone)) for number, cone in enumerate(cones)]


def write_night(sky: Path, visits: list[pa.Table], cones: list[Cone]) -> None:
    """Write each visit's detections, and the fields that they cover."""
    (sky / "night").mkdir()
    for number, rows in enumerate(visits):
        pq.write_table(rows, _visit_path(sky, number), use_dictionary=False)
    (sky / "night/cones.json").write_text(json.dumps(cones))


def _visit_path(sky: Path, number: int) -> Path:
    return sky / f"night/visit-{number:02}.parquet"
