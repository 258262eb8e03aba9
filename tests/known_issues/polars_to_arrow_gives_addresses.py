"""If the caller turns a Polars column of objects into Arrow, their addresses are stored."""

import polars as pl

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    names = ["Vega", "Sirius"]
    frame = pl.DataFrame(rows(2)).with_columns(name=pl.Series(names, dtype=pl.Object))
    table = frame.to_arrow()
    print(f"Polars gives {table.field('name')}, with the metadata {table.field('name').metadata}")
    with skyweave.open(folder) as sky:
        if fails("sending it", lambda: sky.ingest("stars", table)):
            return False
        stored = sky.search("stars").to_arrow().sort_by("id")["name"].to_pylist()
    print(f"{names} came back as {stored}")
    return stored != names


if __name__ == "__main__":
    play(stands)
