"""The version before a batch's own has the objects that it founds, but not their detections."""

import skyweave
from tests.known_issues._scene import play, rows


def stands(folder):
    with skyweave.open(folder / "sky") as sky:
        sky.ingest("night", rows(1), associate=1)
        before = sky.ingest("night", rows(2), associate=1).version - 1
        objects, detections = (sky.search(it, at=before) for it in ("night@objects", "night"))
        return objects.count() > detections.count()


if __name__ == "__main__":
    play(stands)
