"""A column of text such as 20210101 cannot be compared with a date, though it once could."""

from datetime import date

import skyweave
from tests.known_issues._scene import fails, play, rows


def stands(folder):
    days = {"night": ["20210101", "20210103"], "day": [date(2021, 1, 2)] * 2}
    with skyweave.open(folder) as sky:
        sky.ingest("stars", rows(2) | days)
        if fails("the search", lambda: sky.search("stars", where="night > day").count()):
            return True
        return sky.search("stars", where="night > day").count() != 1


if __name__ == "__main__":
    play(stands)
