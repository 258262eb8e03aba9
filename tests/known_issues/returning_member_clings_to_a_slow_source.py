"""A returning member copies the whole ledger over its one slow link, though three others are
quick. It does not vote for minutes."""

import time

from tests.known_issues._members import Line, Site, until, wide
from tests.known_issues._scene import play


def stands(folder):
    lines = {"c": Line(), "d": Line(burst=16000)}
    lines["c"].delay = 0.03  # So d is among the first three to answer.

    class WiredSite(Site):
        def address(self, caller, name):
            line = lines.get(name[0]) if caller == "e" else None
            return line.to(self.port(name)) if line else super().address(caller, name)

    with WiredSite(folder) as site:
        site.up()
        site.kill("e")
        with site.connect() as sky:
            for number in range(30):
                sky.ingest(f"survey_{number}", wide(), key="only", timeout=30)
        time.sleep(2)
        lines["d"].megabits, began = 0.2, time.monotonic()
        site.member("e")
        votes = until(lambda: site.votes("e"), 60)
        seconds, megabytes = time.monotonic() - began, lines["d"].carried[1] / 1e6
        print(f"e votes: {votes}, after {seconds:.0f} s and {megabytes:.1f} MB from d")
        return not votes


if __name__ == "__main__":
    play(stands)
