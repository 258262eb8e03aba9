"""Times the readers of files, beside astropy or fastavro."""

import argparse
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import fastavro
import numpy as np
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.table import Table

import skyweave

PART_ROWS = 10_000
"""astropy writes text slowly, so a text file has the same lines many times."""

Case = tuple[str, Path, Callable[[Path], Any]]


def _stars(rows: int) -> Any:
    random = np.random.default_rng(0)
    table = Table({"id": np.arange(rows), "name": [f"J{row:07d}" for row in range(rows)]})
    table["ra"], table["dec"] = random.uniform([0, -80], [360, 80], (rows, 2)).round(6).T
    for band in "ugrizy":
        table[band] = random.uniform(10, 25, rows).round(3)
    return table


def _repeat(path: Path, parts: int, head: str | None = None) -> Path:
    lines = path.read_text().splitlines(keepends=True)
    path.write_text((head or "".join(lines[:-PART_ROWS])) + "".join(lines[-PART_ROWS:]) * parts)
    return path


def _cases(folder: Path, parts: int) -> Iterator[Case]:
    some, path = _stars(PART_ROWS), folder / "table.dat"
    read = partial(Table.read, guess=False)
    for form in "csv", "ipac", "mrt", "commented_header":
        some.write(path, format=f"ascii.{form}", overwrite=True)
        yield form, _repeat(path, parts), partial(read, format=f"ascii.{form}")
    head = "".join(f"# {number} {name}\n" for number, name in enumerate(some.colnames, 1))
    yield "sextractor", _repeat(path, parts, head), partial(read, format="ascii.sextractor")

    every = _stars(PART_ROWS * parts)
    forms = zip(every.colnames, ["I9", "A8", *["F11.6"] * 8], strict=True)
    columns = [fits.Column(name, form, array=every[name]) for name, form in forms]
    fits.TableHDU.from_columns(columns).writeto(path, overwrite=True)
    yield "FITS ASCII", path, partial(Table.read, format="fits")
    cards = fits.BinTableHDU(Table({"Field Header Card": ["END"]}), name="LDAC_IMHEAD")
    tables = [fits.PrimaryHDU(), cards, fits.BinTableHDU(every, name="LDAC_OBJECTS")]
    fits.HDUList(tables).writeto(path, overwrite=True)
    yield "FITS_LDAC", path, partial(Table.read, format="fits", hdu=2)

    kinds = zip(some.colnames, ["long", "string", *["double"] * 8], strict=True)
    fields = [{"name": name, "type": kind} for name, kind in kinds]
    with path.open("wb") as file:
        records = some.to_pandas().to_dict("records") * parts
        fastavro.writer(file, {"type": "record", "name": "star", "fields": fields}, records)
    yield "Avro", path, _read_avro


def _read_avro(path: Path) -> list[Any]:
    with path.open("rb") as file:
        return list(fastavro.reader(file))


def _report(name: str, path: Path, rows: int, *readers: Callable[[Path], int]) -> None:
    """Runs the readers in turn, three times, and prints the ranges of waits and processor times."""
    waits: list[list[float]] = [[] for _ in readers]
    seconds: list[list[float]] = [[] for _ in readers]
    for _ in range(3):
        for waited, taken, reader in zip(waits, seconds, readers, strict=True):
            began, start = time.perf_counter(), time.process_time()
            if reader(path) != rows:
                raise SystemExit(f"a reader of {name} lost rows")
            taken.append(time.process_time() - start)
            waited.append(time.perf_counter() - began)
    ranges = " | ".join(f"{min(taken):.2f} to {max(taken):.2f} s" for taken in waits + seconds)
    print(f"| {name} | {rows:,} | {path.stat().st_size / 1e6:.0f} MB | {ranges} |", flush=True)


def main() -> None:
    """Prints a table of the times."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parts = max(10, parser.parse_args().rows // PART_ROWS)
    warnings.simplefilter("ignore")
    print("| file | rows | size | our wait | theirs | our processor time | theirs |")
    print("|---|--:|--:|--:|--:|--:|--:|")
    with tempfile.TemporaryDirectory() as folder, skyweave.open(Path(folder, "sky")) as sky:
        some = _stars(PART_ROWS)
        counts = ", ".join(f"count({name})" for name in some.colnames)

        def ours(path: Path) -> int:
            return sky.sql(f"SELECT {counts} FROM t", tables={"t": path}).to_arrow()[0][0].as_py()

        def length(read: Callable[[Path], Any], path: Path) -> int:
            return len(read(path))

        for name, path, read in _cases(Path(folder), parts):
            _report(name, path, parts * PART_ROWS, ours, partial(length, read))

        def matched(path: Path) -> int:
            return len(sky.match(path, {"ra": [0], "dec": [90]}, 1, keep="unmatched"))

        def parsed(path: Path) -> int:
            table = Table.read(path)
            return len(SkyCoord(table["ra"], table["dec"], unit=("hourangle", "deg")))

        places, path = SkyCoord(some["ra"], some["dec"], unit="deg"), Path(folder, "a.csv")
        texts = {"ra": places.ra.to_string("hour", sep=":"), "dec": places.dec.to_string(sep=":")}
        Table(texts).write(path)
        _repeat(path, parts // 10)
        _report("sexagesimal", path, parts // 10 * PART_ROWS, matched, parsed)


if __name__ == "__main__":
    main()
