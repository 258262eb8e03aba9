"""Checks the moves on contested names against what those names held at every version.

authored   Each change is one whole batch, save, retraction or drop. Some call may have made it:
           one that was acknowledged with its version, or left in doubt, and had begun in time.
done       An acknowledged change is so at its version. After a drop, the name is free there.
void       An attempt from before a drop, or before the retraction of its unfinished load, never
           takes effect after it. A late drop or retraction never touches a newer catalog.
grounded   `Conflict` and `NotFound` have a cause. A patient call fails only beyond the promised
           faults, or because a drop of its name has made further attempts void, and then promptly.
barred     A revoked, a forged or a reader's token is `Denied`, and a bad row is `InvalidInput`.
           If a gateway was struck during the call, the denial may come inside an `OutcomeUnknown`.
"""

import math
import re
from dataclasses import dataclass

from tests.audit.history import grouped, may_commit, newest_version_by
from tests.audit.record import NO_ANSWER, PATIENT_SECONDS, Violation
from tests.audit.rough.record import Move

# A call that a drop has overtaken may first have waited for a gateway that was struck.
PROMPT_SECONDS = PATIENT_SECONDS / 2


@dataclass
class Change:
    version: int
    is_a_drop: bool
    is_a_creation: bool
    added: dict[int, int]
    removed: dict[int, int]
    authors: list[Move]


class Contest:
    """The history of one name."""

    def __init__(self, record, name):
        self.record, self.states = record, record.states[name]
        self.moves = [move for move in record.moves if move.name == name]
        self.sendings = grouped([move for move in self.moves if move.batches], lambda m: m.key)
        told = [call for call in record.calls + record.moves if call.version is not None]
        self.newest_by = newest_version_by(told)
        versions = range(1, len(self.states))
        self.changes = [self._change(v) for v in versions if self.states[v] != self.states[v - 1]]

    def holds(self, version, key, batches=None):
        """Whether the key has rows at a version: these, or any."""
        state, sent = self.states[version] or {}, self.sendings.get(key, [])
        choices = [batches] if batches else [move.batches for move in sent]
        return any(each.items() <= state.items() for each in choices)

    def during(self, move):
        """The versions that may have been the latest while a call was under way."""
        later = (each for each in self.changes if each.version > self.newest_by(move.began))
        unborn = (
            each.version
            for each in later
            if each.authors and all(author.began > move.ended for author in each.authors)
        )
        return range(self.newest_by(move.began), next(unborn, len(self.states)))

    def life_so_far(self, version):
        """The versions from the catalog's creation to this one, or none if the name is free."""
        first = version
        while self.states[first] is not None:
            first -= 1
        return range(first + 1, version + 1)

    def _change(self, version):
        old, new = self.states[version - 1 : version + 1]
        before, after = (old or {}).items(), (new or {}).items()
        change = Change(
            version, new is None, old is None, dict(after - before), dict(before - after), []
        )
        change.authors = [move for move in self.moves if self._may_have_made(move, change)]
        return change

    def _may_have_made(self, move, change):
        if move.owed_error or not may_commit(move) or move.version not in (None, change.version):
            return False
        if change.is_a_drop:
            fits = move.verb == "drop"
        elif change.added:
            fits = move.batches == change.added and not change.removed
        else:
            sent = self.sendings.get(move.key, []) if move.verb == "retract" else []
            fits = any(each.batches == change.removed for each in sent)
        return fits and self.newest_by(move.began) < change.version


def authored(contest):
    for change in contest.changes:
        if not change.authors:
            yield Violation("authored", f"no call may have made {change}")


def done(contest):
    for move in contest.moves:
        if move.error or move.parts_awaited:
            continue
        version, states = move.version, contest.states
        if version >= len(states):
            is_so = False
        elif move.verb == "drop":
            is_so = states[version] is None
        elif move.verb == "retract":
            is_so = not contest.holds(version, move.key)
        else:
            before, after = (contest.holds(v, "", move.batches) for v in (version - 1, version))
            is_so = after and not before
        if not is_so:
            yield Violation("done", "that is not so at its version", move)
        # A call may repeat what was done before it began, unless that has been undone since.
        since = states[version : contest.newest_by(move.began) + 1]
        if len({state is None for state in since}) > 1:
            yield Violation("done", "the name had been dropped or taken since", move)


def void(contest):
    ends = [move for move in contest.moves if move.verb in ("drop", "retract") and not move.error]
    creation = None
    for change in contest.changes:
        creation = change if change.is_a_creation else creation
        if not change.authors:
            continue
        last = max(change.authors, key=lambda move: move.ended)
        if change.added:
            for end in ends:
                is_its_end = end.verb == "drop" or end.key == last.key
                is_new = contest.newest_by(end.began) < end.version < change.version
                if is_its_end and is_new and _last_attempt(contest, change) < end.began:
                    yield Violation("void", f"it took effect after version {end.version}", last)
        elif creation.authors:
            key = creation.authors[0].key
            first_parts = (each for each in contest.sendings[key] if each.part is not None)
            if all(last.ended < each.began for each in [*creation.authors, *first_parts]):
                yield Violation("void", f"it undid what version {creation.version} made", last)


def _last_attempt(contest, change):
    """When the last attempt at a batch ended. For a load, it is that of its stalest part."""
    first = change.authors[0]
    attempts = [
        move
        for move in contest.sendings[first.key]
        if move.batches == first.batches
        and may_commit(move)
        and contest.newest_by(move.began) < change.version
    ]
    parts = grouped(attempts, lambda move: move.part).values()
    return min(max(move.ended for move in moves) for moves in parts)


def grounded(contest):
    for move in contest.moves:
        if move.error and not move.owed_error and not _has_a_cause(contest, move):
            yield Violation("grounded", "nothing explains that error", move)


def _has_a_cause(contest, move):
    versions, states = contest.during(move), contest.states
    if move.error in NO_ANSWER:
        faults = (fault for fault in contest.record.faults if not fault.is_promised)
        is_prompt = move.ended - move.began < PROMPT_SECONDS
        return (
            move.timeout_seconds < PATIENT_SECONDS
            or any(fault.overlaps(move) for fault in faults)
            or (is_prompt and "dropped" in move.message and _may_have_met_a_drop(contest, move))
        )
    if (move.verb, move.error) == ("ingest", "Conflict"):
        # A key stays used after its retraction.
        held = {*contest.life_so_far(versions[0]), *versions}
        rivals = [each for each in contest.sendings[move.key] if each.batches != move.batches]
        return any(contest.holds(v, move.key, each.batches) for v in held for each in rivals)
    causes = {
        ("save", "Conflict"): lambda v: states[v] is not None,
        ("drop", "Conflict"): lambda v: v > versions[0] and states[v - 1] is None and states[v],
        ("drop", "NotFound"): lambda v: states[v] is None,
        ("retract", "NotFound"): lambda v: not contest.holds(v, move.key),
    }
    return any(map(causes.get((move.verb, move.error), lambda _: False), versions))


def _may_have_met_a_drop(contest, move):
    """A drop that gives up only unfinished loads changes no state, so the calls must tell."""
    oldest = contest.newest_by(move.began)
    drops = (each for each in contest.moves if each.verb == "drop" and may_commit(each))
    return any(each.began < move.ended and (each.version or math.inf) > oldest for each in drops)


def barred(contest):
    faults = [fault for fault in contest.record.faults if not fault.is_promised]
    for move in (move for move in contest.moves if move.owed_error):
        is_excused = move.timeout_seconds < PATIENT_SECONDS or any(f.overlaps(move) for f in faults)
        is_excused = is_excused or _was_denied_after_a_lost_attempt(contest.record, move)
        if move.error != move.owed_error and not (is_excused and move.error in NO_ANSWER):
            yield Violation("barred", f"it should be {move.owed_error}", move)


def _was_denied_after_a_lost_attempt(record, move):
    """Its client cannot tell whether the token was still good for the attempt that was lost."""
    is_a_denial = move.owed_error == "Denied" and re.search("token|revoked", move.message)
    was_struck = any(blow.overlaps(move) for blow in record.gateway_blows)
    return move.error == "OutcomeUnknown" and is_a_denial and was_struck


CHECKS = [authored, done, void, grounded, barred]
