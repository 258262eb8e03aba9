"""A held match is answered differently by a copy whose batch had its errors in another unit."""

from astropy.table import Table

import skyweave
from tests.backup.late_sender import restored_behind_a_relay
from tests.known_issues._scene import play


def stands(folder):
    star = {"id": [1], "ra": [10.0], "dec": [20.0], "a": [1.0]}
    seen = {"id": [9], "ra": [10.0], "dec": [20 + 2 / 3600]}
    with restored_behind_a_relay(folder, by_copying=True) as (relay, notebook, copy, address):
        notebook.ingest("final", Table(star, units={"a": "arcsec"}), key="k", error="a")
        copy.ingest("final", Table(star, units={"a": "mas"}), key="k", error="a")
        held = notebook.match(seen, "final", sigma=3, error=0.001)
        before = len(held.to_arrow())
        relay.redirect(address)
        try:
            after = len(held.to_arrow())
        except skyweave.NotFound:
            return False
        print("pairs before and after:", before, after)
        return before != after


if __name__ == "__main__":
    play(stands)
