"""A large entry can wait for seconds on a gateway's one slow link, which leads to the ledger's
leader, though its other four are quick. It does not show in every run."""

import time

from tests.known_issues._members import NAMES, Line, Site, rows, until, wide
from tests.known_issues._scene import play


def stands(folder):
    lines = {name: Line() for name in NAMES}

    class WiredSite(Site):
        def address(self, caller, name):
            return (
                lines[name].to(self.port(name)) if caller == "g0" else super().address(caller, name)
            )

    with WiredSite(folder) as site:
        site.up()
        lines[until(site.leader, 20, "a leader")].megabits, times = 2, []
        with site.connect() as sky:
            for number in range(14):
                for small in range(20 * number + 1, 20 * number + 7):
                    sky.ingest("stars", rows(3 * small), key=str(small))
                    time.sleep(0.5)
                table, began = wide(letters=15000), time.monotonic()
                sky.ingest(f"survey_{number}", table, key="only", timeout=60)
                times.append(round(time.monotonic() - began, 1))
        print(f"seconds for each large entry: {times}")
        return max(times) > 3


if __name__ == "__main__":
    play(stands)
