"""A restored store gives the `object_id`s of the lost batches to other stars."""

import subprocess

import skyweave
from tests.known_issues._scene import play
from tests.local_cluster import BINARY


def stands(folder):
    def send(sky, key, ra):
        receipt = sky.ingest(
            "sources", {"id": [ra], "ra": [float(ra)], "dec": [0.0]}, key=key, associate=1
        )
        return receipt.objects["object_id"][0].as_py()

    with skyweave.open(folder / "lost") as sky:
        send(sky, "monday", 10)
        subprocess.run([BINARY, "backup", folder / "place", "--store", folder / "lost"], check=True)
        kept = send(sky, "tuesday", 20)
    subprocess.run([BINARY, "restore", folder / "place", "--store", folder / "new"], check=True)
    with skyweave.open(folder / "new") as sky:
        send(sky, "wednesday", 30)
        send(sky, "tuesday", 20)
        found = sky.search("sources", where=f"object_id = {kept}").to_arrow()["ra"].to_pylist()
    print(f"object {kept} was the star at RA 20, and now has the detections at RA {found}")
    return found not in ([], [20.0])


if __name__ == "__main__":
    play(stands)
