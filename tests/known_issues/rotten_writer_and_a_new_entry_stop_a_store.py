"""One bit of the ledger's record of its writers flips, and a process that has that page cached then
stores a batch and ends. A process that is still open can neither read nor mend the store."""

import os
import shutil
import sqlite3
from contextlib import closing

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(store):
    ledger = store / "ledger.sqlite"
    with skyweave.open(store) as sky:
        with skyweave.open(store) as other:
            other.ingest("stars", rows(10))
            sky.search("stars").count()
            with closing(sqlite3.connect(ledger)) as connection:
                [(writer,)] = connection.execute("SELECT writer FROM writers")
            place = ledger.read_bytes().index(word := writer.to_bytes(8, "big", signed=True))
            with ledger.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([word[4] ^ 1]), place + 4)
            other.ingest("stars", rows(11))
        is_refused = fails("a query", lambda: sky.search("stars", timeout=5).count())
    shutil.rmtree(store / "segments/last-entry")
    with skyweave.open(store) as sky:
        print("without segments/last-entry it has", sky.search("stars").count(), "of 21 rows")
    return is_refused


if __name__ == "__main__":
    play(stands)
