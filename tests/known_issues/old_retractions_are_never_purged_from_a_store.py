"""An embedded store keeps the rows of an expired retraction for good, if over 1,024 later ones
left nothing to rewrite. However often it is opened, every new back-up has those rows."""

import pyarrow as pa

import skyweave
from tests.backup.commands import run
from tests.known_issues._scene import play

LATER = 2100


def visit(note, ra):
    return {"id": [1], "ra": [ra], "dec": [5.0], "note": [note]}


def stands(folder):
    store, keys = folder / "store", [f"far{number}" for number in range(LATER)]
    with skyweave.open(store) as sky:
        for number in range(160):
            sky.ingest("night", visit("public" if number else "embargoed", 10.0), key=f"v{number}")
    with skyweave.open(store) as sky:
        sky.retract("night", "v0")
        for number, key in enumerate(keys):
            sky.ingest("night", visit("far", 180.0), key=key, replaces=keys[:number][-1:] or None)
        sky.expire(sky.retract("night", keys[-1]))
    for _ in range(4):
        skyweave.open(store).close()
    run(store, "backup", folder / "vault")
    tables = [pa.ipc.open_stream(file).read_all() for file in folder.glob("vault/segments/*")]
    notes = {note for rows in tables for note in rows.to_pydict().get("note", [])}
    print("the back-up has", notes)
    return "embargoed" in notes


if __name__ == "__main__":
    play(stands)
