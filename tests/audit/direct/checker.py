"""The usual checks, on several cores, for visits whose matched catalogs come and go."""

import math
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.audit import checker
from tests.audit.history import History
from tests.audit.record import Drop, Ingest, Query, Record

THREADS = 4


def check(record):
    history = History(record)
    slow = [checker.exact, checker.matches]
    jobs = [partial(each, record, history) for each in checker.CHECKS if each not in slow]
    jobs += [partial(checker.exact, Record([query]), history) for query in record.only(Query)]
    jobs += [partial(checker.matches_of, history, *each) for each in history.batches.items()]
    with ThreadPoolExecutor(THREADS) as pool:
        violations = [each for found in pool.map(lambda job: list(job()), jobs) for each in found]
    return [
        each
        for each in violations
        if not (each.promise == "explicit" and _is_rightly_not_found(record, history, each.call))
    ]


def _is_rightly_not_found(record, history, call):
    """A visit may be refused for want of a catalog to match. `refused` sees that it is absent."""
    if not (isinstance(call, Ingest) and call.error == "NotFound"):
        return False
    others = call.radii_arcsec.keys() - {call.catalog}
    return not all(_was_there_throughout(record, history, catalog, call) for catalog in others)


def _was_there_throughout(record, history, catalog, call):
    changes = [each for each in record.only(Ingest | Drop) if each.catalog == catalog]
    fillings = (each for each in changes if isinstance(each, Ingest) and not each.error)
    newest = max((each.version for each in fillings if each.ended < call.began), default=0)
    drops = (each for each in changes if isinstance(each, Drop) and each.began < call.ended)
    ends = (
        each.version or history.dropped.get((catalog, each.life), math.inf)
        for each in drops
        if each.error != "Unavailable"
    )
    return newest > max(ends, default=0)
