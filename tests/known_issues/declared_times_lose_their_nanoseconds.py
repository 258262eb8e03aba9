"""Declared times that differ by under a microsecond are joined as equal."""

import sys

import pyarrow as pa

import skyweave
from tests.known_issues._scene import play


def times(values, is_declared=True):
    labels = {"xtype": "timestamp"} if is_declared and "--control" not in sys.argv else None
    return pa.table([values], schema=pa.schema([pa.field("t", pa.string(), metadata=labels)]))


def stands(folder):
    values = ["2024-01-02T06:00:00.123456789", "2024-01-02T06:00:00.123456001"]
    tables = {"x": times(values), "y": times(values, True)}
    with skyweave.open(folder / "sky") as sky:
        try:
            found = sky.sql("SELECT * FROM x JOIN y USING (t)", tables=tables).count()
        except skyweave.InvalidInput as error:
            found = error
    print(str(found).splitlines()[0])
    return found != 2


if __name__ == "__main__":
    play(stands)
