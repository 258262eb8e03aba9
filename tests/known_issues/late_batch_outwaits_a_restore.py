"""A sender's first batch after a restore of an older back-up can bring back a dropped catalog, if
it is held up until the restored cluster has reached the version that the sender last heard of."""

from tests.backup.late_sender import LOST_BATCHES, undoes_a_drop
from tests.known_issues._scene import play


def stands(folder):
    is_back = undoes_a_drop(folder, has_sent_since=False, batches_after_the_drop=LOST_BATCHES)
    print("the dropped catalog", "came back" if is_back else "stayed away")
    return is_back


if __name__ == "__main__":
    play(stands)
