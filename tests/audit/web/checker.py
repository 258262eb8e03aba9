"""Checks the readers' calls, after the usual checks. Each violation bears one of these names.

whole      What a client takes for whole is the answer at one version: no older than the last
           change acknowledged before the call, no newer than the last begun before its end, and
           the one that it was said to be. It has as many rows as it was said to have.
absent     A call that fails leaves nothing on the disk, and an older file as it was. Only a killed
           one may leave something, under the hidden name that the documents give.
laid out   A HATS collection counts and lists its partitions rightly, files each row in its own, and
           has in each margin every row that a match needs, once, and none of another version.
secret     Nobody but its owner sees, lists, fetches, uploads, aborts or deletes a job.
served     Without one rack and one more process, a call fails only if its own gateway is struck.
           Skyweave's client has them all, so it fails only if its rows had begun to come.
told       Skyweave's client fails only with `Unavailable`.
"""

import math
import re
from concurrent.futures import ThreadPoolExecutor

from tests.audit.direct import checker
from tests.audit.history import History, grouped
from tests.audit.record import Violation
from tests.audit.web.truth import Truth

# The gate holds up pings too, and a client gives up a gateway that is silent for five seconds.
CUT_OFF_SECONDS = 4.7


def check(record):
    history = History(record)
    return checker.check(record) + [each for check in CHECKS for each in check(record, history)]


def whole(record, history):
    def check_question(calls):
        truth, violations = Truth(calls[0].question, history, record.upload), []
        for call in calls:
            versions = _versions_allowed(history, call)
            if not any(truth.is_at(version, call.answer) for version in versions):
                counts = {version: len(truth.at(version)) for version in versions}
                detail = f"{call.answer.row_count} rows are none of these versions': {counts}"
                violations.append(Violation("whole", detail, call))
            elif call.claimed_rows not in (None, call.answer.row_count):
                violations.append(Violation("whole", f"not {call.claimed_rows} rows", call))
        return violations

    questions = grouped((call for call in record.fetches if call.answer), lambda c: c.question)
    with ThreadPoolExecutor(checker.THREADS) as pool:
        return [each for found in pool.map(check_question, questions.values()) for each in found]


def absent(record, _):
    for call in record.fetches:
        if call.leftovers:
            yield Violation("absent", f"it left {call.leftovers}", call)


def laid_out(record, _):
    for call in record.fetches:
        for flaw in call.flaws:
            yield Violation("laid out", flaw, call)


def secret(record, _):
    owners = grouped(record.jobs, lambda job: job.id)
    for job in record.jobs:
        for attempt in (attempt for attempt, is_granted in job.intrusions if is_granted):
            yield Violation("secret", f"a stranger could {attempt} job {job.id}")
        if any(other.owner != job.owner for id in [job.id, *job.listed] for other in owners[id]):
            yield Violation("secret", f"{job.owner} was shown another's job, beside {job.id}")


def served(record, _):
    for call in record.fetches:
        if call.error and not (call.may_fail or call.answer or _is_excused(record, call)):
            yield Violation("served", "a patient call failed", call)


def told(record, _):
    for call in record.fetches:
        is_our_own = call.gateway is None and call.way != "killed export"
        if is_our_own and not call.answer and call.error != "Unavailable":
            yield Violation("told", "this call has no such error", call)


def _versions_allowed(history, call):
    oldest = history.newest_change_by(call.began)
    changes = [(each.version, history.calls_by_key[key]) for key, each in history.batches.items()]
    changes += [(each, history.retracts_by_key[key]) for key, each in history.retracted.items()]
    begun = [version for version, calls in changes if calls[0].began < call.ended]
    if call.version is None:
        return [oldest, *sorted(version for version in begun if version > oldest)]
    unborn = min((version for version, _ in changes if version not in begun), default=math.inf)
    return [call.version] if oldest <= call.version < unborn else []


def _is_excused(record, call):
    for fault in record.faults:
        # A process that has been started is down until it has caught up, which health shows.
        healths = (each for each in record.waits if each.goal == "health")
        healed = min((each.ended for each in healths if each.began > fault.began), default=math.inf)
        if not fault.is_promised and fault.began <= call.ended and call.began <= healed:
            return True
        if call.gateway in fault.victims and fault.overlaps(call):
            return True
    was_cut = any(blow.overlaps(call) for blow in record.gateway_blows)
    return call.gateway is None and call.has_begun and (was_cut or _was_held_too_long(call))


def _was_held_too_long(call):
    """The gate explains only a gateway's silence, and only one that it had kept up for so long."""
    is_silent = re.fullmatch(r"\S+ does not answer", call.message)
    seconds = (min(ended, call.ended) - began for began, ended in call.midways)
    return bool(is_silent) and max(seconds, default=0) > CUT_OFF_SECONDS


CHECKS = [whole, absent, laid_out, secret, served, told]
