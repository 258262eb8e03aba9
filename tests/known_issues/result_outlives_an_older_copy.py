"""A result gives other rows once the store that is served to it has been replaced by an older copy
of its folder, and that has reached the result's version."""

import skyweave
from tests.backup.late_sender import STAR, restored_behind_a_relay
from tests.known_issues._scene import play


def stands(folder):
    with restored_behind_a_relay(folder, by_copying=True) as (relay, notebook, copy, address):
        notebook.ingest("stars", STAR | {"id": [2]})
        result = notebook.search("stars")
        copy.ingest("stars", STAR | {"id": [3]})
        relay.redirect(address)
        try:
            ids = sorted(result.to_arrow()["id"].to_pylist())
        except skyweave.NotFound:
            return False
    print(f"the result had the ids [1, 2], and now has {ids}")
    return ids != [1, 2]


if __name__ == "__main__":
    play(stands)
