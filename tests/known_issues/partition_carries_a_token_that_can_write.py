"""`partitions()` and `to_dask()` hand every worker the caller's own token, with all its rights."""

import pickle

import skyweave
from tests.known_issues._scene import play, rows
from tests.web.sites import serve


def stands(folder):
    skyweave.open(folder / "sky").close()
    with serve(folder / "sky") as site, skyweave.connect(site["url"], token=site["token"]) as sky:
        sky.ingest("stars", rows(2))
        has_token = site["token"].encode() in pickle.dumps(sky.search("stars").partitions(1)[0])
    print(f"the pickled partition has a token that can write: {has_token}")
    return has_token


if __name__ == "__main__":
    play(stands)
