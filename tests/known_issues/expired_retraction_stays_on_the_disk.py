"""One row is merged with 40 ordinary batches, then retracted and expired. However often the store
is opened, the row's bytes stay in a file of `segments`. No query or back-up has them."""

import numpy as np

import skyweave
from tests.known_issues._scene import play


def stands(store):
    random = np.random.default_rng(1)
    secret = random.bytes(24)
    with skyweave.open(store) as sky:
        for number in range(40):
            ra, dec = random.uniform(0, 360, 300), random.uniform(-80, 80, 300)
            notes = [random.bytes(24) for _ in ra]
            sky.ingest(
                "stars", {"id": 300 * number + np.arange(300), "ra": ra, "dec": dec, "note": notes}
            )
            if number == 1:
                sky.ingest(
                    "stars", {"id": [-1], "ra": [10.0], "dec": [20.0], "note": [secret]}, key="bad"
                )
    with skyweave.open(store) as sky:
        sky.expire(sky.retract("stars", "bad"))
    for _ in range(5):
        skyweave.open(store).close()
    found = [pack.name for pack in store.glob("segments/*.pack") if secret in pack.read_bytes()]
    print("the retracted row is in", found)
    return bool(found)


if __name__ == "__main__":
    play(stands)
