"""A mirror of a store of commit 5aa71dc is read with this build. The original goes on under that
commit until it has folded its log twice, and is upgraded. Copied over the mirror, it is refused."""

import shutil

from tests.embedded.test_wrong_ledger import as_of_an_earlier_build, count, fill, fold_twice
from tests.known_issues._scene import fails, play


def stands(folder):
    original, mirror = folder / "original", folder / "mirror"
    fill(original, 1)
    shutil.copytree(original, mirror)
    fold_twice(original)
    for store in original, mirror:
        as_of_an_earlier_build(store)
        assert count(store) == 100
    shutil.copytree(original, mirror, dirs_exist_ok=True)
    return fails("reading the mirror", lambda: count(mirror))


if __name__ == "__main__":
    play(stands)
