"""A consumer saves its place. The store is restored from an earlier back-up, and takes new batches
under the lost versions' numbers. The consumer resumes, and silently misses the first of them."""

import skyweave
from tests.backup.commands import run
from tests.known_issues._scene import play, rows


def stands(folder):
    store, vault, restored = folder / "sky", folder / "vault", folder / "restored"
    with skyweave.open(store) as sky:
        sky.ingest("night", rows(2), key="first")
        run(store, "backup", vault)
        for number in range(3):
            since = sky.ingest("night", rows(2), key=f"lost-{number}").version
    run(restored, "restore", vault)
    with skyweave.open(restored) as sky:
        for number in range(5):
            sky.ingest("night", rows(2), key=f"new-{number}")
        try:
            key = next(sky.follow("night", since=since, timeout=30)).key
        except skyweave.NotFound as refusal:
            print(refusal)
            return False
    print(f"of the batches new-0 to new-4, the consumer began with {key}")
    return key != "new-0"


if __name__ == "__main__":
    play(stands)
