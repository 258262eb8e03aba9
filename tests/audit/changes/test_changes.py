"""Following, replacing and evolving stay exact while machines fail, and the check catches lies."""

from dataclasses import replace

import pyarrow as pa
import pytest

from tests.audit import logs, report
from tests.audit.changes import checker, night
from tests.audit.changes.record import Follow, ListBatches, Search, Send, Withdraw

pytestmark = pytest.mark.night


@pytest.fixture(scope="module")
def verdict(tmp_path_factory):
    return night.audit(tmp_path_factory.mktemp("changes"), 1, night.KINDS)


def test_no_promise_about_changes_is_broken_while_machines_fail(verdict):
    print(*report.timeline(verdict.record), *logs.complaints(verdict.folder), sep="\n")
    assert verdict.violations == []
    assert [fault.kind for fault in verdict.record.faults] == night.KINDS


def _is_whole_night(call):
    return call.is_last and call.since is None


def _is_whole_list(call):
    return call.since is None and any(batch.retracted for batch in call.batches)


def _is_whole_catalog(call):
    return not call.key and not call.at


def _with_changes(edit):
    return lambda call: replace(call, changes=edit(call.changes))


def _with_table(edit):
    return lambda call: replace(call, table=edit(call.table))


def _unmarked(changes):
    return [replace(change, ends_version=True) for change in changes]


def _never_retracted(call):
    batches = [replace(batch, retracted=False, retracted_at=None) for batch in call.batches]
    return replace(call, batches=batches)


def _flags_as_floats(table):
    flags = table["flags"].cast(pa.float64(), safe=False)
    return table.drop_columns("flags").append_column("flags", flags)


def _nulls_as_zeros(table):
    return pa.table({name: table[name].fill_null(0) for name in table.column_names})


# By name: the check that must object, which calls may be falsified, and how the last of them is.
LIES = {
    "a change is missed": ("followed", Follow, _is_whole_night, _with_changes(lambda c: c[1:])),
    "the last is missed": ("followed", Follow, _is_whole_night, _with_changes(lambda c: c[:-1])),
    "one comes twice": ("followed", Follow, _is_whole_night, _with_changes(lambda c: c[:1] + c)),
    "they are reversed": ("followed", Follow, _is_whole_night, _with_changes(lambda c: c[::-1])),
    "a version ends early": ("followed", Follow, _is_whole_night, _with_changes(_unmarked)),
    "a list hides retractions": ("listed", ListBatches, _is_whole_list, _never_retracted),
    "a list is stale": (
        "listed",
        ListBatches,
        _is_whole_list,
        lambda call: replace(call, batches=call.batches[:-1]),
    ),
    "a batch lacks a row": ("searched", Search, lambda it: it.key, _with_table(lambda t: t[1:])),
    "a column is lost": (
        "searched",
        Search,
        _is_whole_catalog,
        _with_table(lambda table: table.drop_columns("extra_0")),
    ),
    "a type is wrong": ("searched", Search, _is_whole_catalog, _with_table(_flags_as_floats)),
    "nulls are zeros": ("searched", Search, _is_whole_catalog, _with_table(_nulls_as_zeros)),
    "a search is stale": (
        "searched",
        Search,
        _is_whole_catalog,
        lambda call: replace(call, version=call.version - 1),
    ),
    "a pair is lost": (
        "receipts",
        Send,
        lambda call: call.pairs is not None and len(call.pairs),
        lambda call: replace(call, pairs=call.pairs[1:]),
    ),
    "a receipt says retracted": ("receipts", Send, bool, lambda it: replace(it, retracted_at=1)),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_falsified_answer_is_caught(verdict, lie):
    promise, kind, may_be_chosen, falsify = LIES[lie]
    *_, chosen = (it for it in verdict.record.only(kind) if not it.error and may_be_chosen(it))
    calls = [falsify(call) if call is chosen else call for call in verdict.record.calls]
    assert promise in _objections(verdict.record, calls)


def test_a_falsified_history_is_caught(verdict):
    record = verdict.record
    replacer = next(call for call in record.only(Send) if call.replaces and not call.error)
    rival = replace(replacer, key="rival", version=10**6)
    assert "replaced" in _objections(record, [*record.calls, rival])
    refused = replace(replacer, error="Conflict", version=None)
    assert "keys" in _objections(record, [*record.calls, refused])
    in_doubt = Withdraw(key=replacer.key, error="OutcomeUnknown")
    assert "answered" in _objections(record, [*record.calls, in_doubt])


def _objections(record, calls):
    return {violation.promise for violation in checker.check(replace(record, calls=calls))}
