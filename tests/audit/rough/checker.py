"""Checks what only a rough night records. Each violation bears one of these names.

timely     No call outlasts its timeout by much.
counted    A list of the catalogs gives the rows that they all had at one version of its time.
uncut      A table that ends in an orderly way over HTTP/1.0 is whole.
candid     `health` names each node and member of the ledger that is down, is not healthy without
           a member, and finds nothing unreachable within the promised faults.
restored   A restore under faults says that it did nothing, or may have, and succeeds in the end.
untouched  A node leaves another node's disk as it is.
small      No process needs more than 4 GiB.

The promises about names that several clients contest are in `contest`.
"""

from tests.audit.history import History
from tests.audit.record import Ingest, Query, Reread, Select, Violation
from tests.audit.rough import contest

GRACE_SECONDS = 5
MOST_MIB = 4096
NOTHING_RESTORED, PERHAPS_RESTORED = 6, 7


def check(record):
    history = History(record)
    contests = [contest.Contest(record, name) for name in record.states]
    violations = [each for check in CHECKS for each in check(record, history)]
    return violations + [each for of in contests for check in contest.CHECKS for each in check(of)]


def timely(record, _):
    # Some senders are frozen on purpose.
    frozen_seconds = max((each for each in record.sender_blows if each != "kill"), default=0)
    for call in record.calls + record.moves + record.censuses:
        # Making a result and reading it are two calls.
        seconds = call.timeout_seconds * (1 + isinstance(call, Query | Select | Reread))
        seconds += GRACE_SECONDS + frozen_seconds * isinstance(call, Ingest)
        if call.ended - call.began > seconds:
            yield Violation("timely", "it outlasted its timeout", call)


def counted(record, history):
    """Of the catalogs that are never dropped."""
    names = {key[0] for key in history.batches} - {name for name, _ in history.drops_by_life}
    changes = [
        (batch.version, key[0], len(batch.rows), history.calls_by_key[key])
        for key, batch in history.batches.items()
    ] + [
        (version, key[0], -len(history.batches[key].rows), history.retracts_by_key[key])
        for key, version in history.retracted.items()
        if key in history.batches
    ]
    changes = sorted((each for each in changes if each[1] in names), key=lambda each: each[0])
    for census in (each for each in record.censuses if not each.error):
        listed = {name: count for name, count in census.rows.items() if name in names}
        oldest, rows = history.newest_change_by(census.began), {}
        for version, name, count, calls in changes:
            is_unborn = all(call.began > census.ended for call in calls)
            if version > oldest and (rows == listed or is_unborn):
                break
            rows[name] = rows.get(name, 0) + count
        if rows != listed:
            yield Violation("counted", f"no version of its time has {listed}", census)


def uncut(record, _):
    for call in record.downloads:
        if not call.error and call.rows != call.owed_rows:
            yield Violation("uncut", f"{call.rows} rows of {call.owed_rows}", call)


def candid(record, _):
    for each in record.checkups:
        lacks_a_member = any(name.startswith("ledger") for name in each.down)
        if set(each.down) - set(each.named) or (each.is_healthy and lacks_a_member):
            yield Violation("candid", f"it hides something: {each}")
        if each.unreachable_segments and set(each.named) <= set(each.down):
            yield Violation("candid", f"segments are unreachable: {each}")


def restored(record, _):
    for *failures, last in record.restores:
        if last or set(failures) - {NOTHING_RESTORED, PERHAPS_RESTORED}:
            yield Violation("restored", f"its runs exited with {[*failures, last]}")


def untouched(record, _):
    for change in record.touched_disks:
        yield Violation("untouched", f"under another node, the disk of {change}")


def small(record, _):
    for name, mib in record.peak_mib.items():
        if mib > MOST_MIB:
            yield Violation("small", f"{name} had {mib} MiB")


CHECKS = [timely, counted, uncut, candid, restored, untouched, small]
