"""If a token may ingest but not read, its later CSV loses the `NA` in a column of text, and its
folder that has gained a file is stored again whole."""

import subprocess

import skyweave
from tests.known_issues._scene import fails, play
from tests.local_cluster import BINARY
from tests.web.sites import serve


def stands(folder):
    store, secrets, nights = folder / "sky", folder / "secrets", folder / "nights"
    subprocess.check_output([BINARY, "secrets", secrets, "--host=127.0.0.1"])
    line = [BINARY, "token", "--secrets", secrets, "--user=camera", "--rights=ingest"]
    token = subprocess.check_output(line, text=True).strip()
    nights.mkdir()
    with (
        skyweave.open(store) as sky,
        serve(store, "--secrets", secrets) as site,
        skyweave.connect(site["url"], token=token) as sender,
    ):
        for night, flag in enumerate(["A", "1"]):
            path = nights / f"{night}.csv"
            path.write_text(f"id,ra,dec,flag\n1{night},10,5,{flag}\n2{night},11,5,NA\n")
            sender.ingest("files", path)
            fails("the folder", lambda: sender.ingest("folders", nights, as_text="flag"))
        lost = sky.search("files").to_arrow()["flag"].null_count
        stored = sky.search("folders").count()
    print(f"{lost} flags became null, and the folder's 4 rows are stored as {stored}")
    return lost > 0 or stored > 4


if __name__ == "__main__":
    play(stands)
