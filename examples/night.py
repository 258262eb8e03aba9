"""Plays a small night on an embedded store, asks about one field, and checks the answers."""

import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import skyweave

CATALOGS = ("optical", "infrared")
SKY = ("--scale", "0.005", "--seed", "1")
VISITS = 200


def command(*arguments: object) -> None:
    """Runs the `skyweave` that is installed beside this Python."""
    sys.stdout.flush()
    subprocess.run([Path(sys.executable).with_name("skyweave"), *map(str, arguments)], check=True)


def load(sky: skyweave.Sky, folder: Path) -> None:
    """Stores the reference catalogs."""
    for name in CATALOGS:
        began = time.perf_counter()
        receipt = sky.ingest(name, folder / name)
        print(f"  {name}: {receipt.rows:,} rows in {time.perf_counter() - began:.1f} s")


def play(sky: skyweave.Sky, visits: list[Path]) -> list[skyweave.Receipt]:
    """Sends one visit after another. Each is stored, and its matches come back in its receipt."""
    receipts, waits_ms = [], []
    for visit in visits:
        began = time.perf_counter()
        receipts.append(sky.ingest("detections", visit, key=visit.stem, match=CATALOGS, radius=1))
        waits_ms.append(1000 * (time.perf_counter() - began))
    percentiles = statistics.quantiles(waits_ms, n=100, method="inclusive")
    print(f"  {len(visits)} visits, {sum(receipt.rows for receipt in receipts):,} detections")
    print(f"  the last: {receipts[-1]}")
    print(
        f"  wait for a receipt: median {percentiles[49]:.0f} ms, "
        f"99th percentile {percentiles[98]:.0f} ms, longest {max(waits_ms):.0f} ms"
    )
    return receipts


def ask(sky: skyweave.Sky) -> None:
    """Matches the two catalogs within 5 degrees of the galactic centre."""
    began = time.perf_counter()
    field = skyweave.Cone(266.405, -28.936, 5)
    pairs = sky.match(*CATALOGS, radius=2, region=field).to_arrow()
    print(f'  {len(pairs):,} pairs within 2" in {1000 * (time.perf_counter() - began):.0f} ms')
    for pair in pairs.sort_by("left_id").slice(0, 3).to_pylist():
        print('  {left_id} and {right_id} are {sep_arcsec:.3f}" apart'.format(**pair))


def check(receipts: list[skyweave.Receipt], folder: Path) -> None:
    """Compares all the receipts with a matcher that shares no geometry with the engine."""
    for name in CATALOGS:
        pairs = folder / f"pairs-{name}.parquet"
        pq.write_table(pa.concat_tables(receipt.matches[name] for receipt in receipts), pairs)
        command("verify", folder / "night", folder / "sky" / name, pairs, "--radius", 1)


def main(folder: Path) -> None:
    print("Making a sky and a night")
    command("synth", "sky", folder / "sky", *SKY)
    command("synth", "night", folder / "night", *SKY, "--visits", VISITS)
    with skyweave.open(folder / "store") as sky:
        print("Storing the sky")
        load(sky, folder / "sky")
        print("Playing the night")
        receipts = play(sky, sorted((folder / "night").glob("visit-*.parquet")))
        print("Matching a field")
        ask(sky)
    print("Checking every receipt")
    check(receipts, folder)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="skyweave-demo-") as scratch:
        main(Path(scratch))
