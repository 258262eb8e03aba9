"""One user who asks for far more than a share, and reads slowly, while machines fail."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.audit.analyst_recorder import AnalystRecorder
from tests.audit.analysts import WIDEST_ARCSEC
from tests.audit.chores import meanwhile
from tests.audit.faults import FAULTS
from tests.audit.record import FLOODER
from tests.audit.statements import Statement

# Each of five gateways then has six places for one user's large queries.
FEW_PLACES = "--queries=18"
# An answer fits in its link, so a stall holds no place. It takes numbers to be refused to the end.
STREAMS, STALL_SECONDS, TIMEOUT_SECONDS = 240, 4, 3
# A fast machine may serve all of those in time. So among them come others, which cannot wait.
# The last of each six has no time to ask again, and all begin at once.
HASTY_AFTER_EACH, HASTY_SECONDS = 4, (0.5, 0.15)
KINDS = ["kill a rack and a node", "pause a gateway", "wipe a rack", "kill most nodes"]


def flood(nemesis):
    sky = nemesis.console.of_reader(FLOODER).connect()
    recorder = AnalystRecorder(sky, nemesis.record, FLOODER)
    statement = Statement("pairs", "plates", "plates", WIDEST_ARCSEC)
    stall = partial(time.sleep, STALL_SECONDS)
    timeouts = [*[TIMEOUT_SECONDS] * HASTY_AFTER_EACH, *HASTY_SECONDS]
    timeouts *= STREAMS // HASTY_AFTER_EACH
    together = threading.Barrier(len(timeouts))

    def ask(timeout_seconds):
        together.wait()
        recorder.stream(statement, stall, timeout_seconds=timeout_seconds)

    with ThreadPoolExecutor(len(timeouts)) as pool:
        for stream in [pool.submit(ask, timeout_seconds=seconds) for seconds in timeouts]:
            stream.result()


FLOODS = {f"flood, and {kind}": partial(meanwhile, flood, FAULTS[kind]) for kind in KINDS}
