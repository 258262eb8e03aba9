"""`null=-999` leaves that number among the values of a map."""

import pyarrow as pa

import skyweave
from tests.known_issues._scene import play


def stands(folder):
    mags = pa.array([[("g", -999.0)]], pa.map_(pa.string(), pa.float64()))
    with skyweave.open(folder / "sky") as sky:
        sky.ingest(
            "stars", pa.table({"id": [1], "ra": [1.0], "dec": [1.0], "mags": mags}), null=-999
        )
        print(stored := sky.search("stars").to_arrow()["mags"].to_pylist())
        return "-999" in str(stored)


if __name__ == "__main__":
    play(stands)
