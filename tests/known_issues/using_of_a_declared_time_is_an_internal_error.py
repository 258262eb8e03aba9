"""A join USING a declared time and a plain text fails with an internal error."""

import sys

import pyarrow as pa

import skyweave
from tests.known_issues._scene import play


def times(values, is_declared=True):
    labels = {"xtype": "timestamp"} if is_declared and "--control" not in sys.argv else None
    return pa.table([values], schema=pa.schema([pa.field("t", pa.string(), metadata=labels)]))


def stands(folder):
    values = ["2024-01-02T06:00:00", "2024-01-02T18:00:00"]
    tables = {"x": times(values), "y": times(values, False)}
    with skyweave.open(folder / "sky") as sky:
        try:
            counted = sky.sql("SELECT count(*) FROM x JOIN y USING (t)", tables=tables)
            found = counted.to_arrow()[0][0].as_py()
        except skyweave.InvalidInput as error:
            found = error
    print(str(found).splitlines()[0])
    return found != 2


if __name__ == "__main__":
    play(stands)
