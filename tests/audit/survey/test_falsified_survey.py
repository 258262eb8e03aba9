"""The checker accepts an embedded store's answers, and catches each falsehood put in them."""

from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

import skyweave
from tests.audit.record import Record
from tests.audit.survey import checker
from tests.audit.survey.clients import KINDS, Reader, Sender
from tests.audit.survey.record import CATALOG, STARS, Ask, Look, Send, Step, Withdraw
from tests.audit.survey.sources import Sources

VERBS = [(1, "create"), (1, "share"), (1, "unshare"), (1, "drop"), (2, "create")]
STEPS = [
    Step(rows=rows, verb=verb, began=10 * place, ended=10 * place + 2)
    for place, (rows, verb) in enumerate(VERBS)
]


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    calls, random = [], np.random.default_rng(1)
    sources = Sources(random)
    with skyweave.open(tmp_path_factory.mktemp("survey")) as sky:
        sender = Sender(sky, calls.append, sources, random, number=0, hasty_share=0)
        sender.begin()
        sender.take_turn()
        sender.withdraw(sender.stored[2].key)
        Reader(sky, calls.append, sources, random).read_everything()
    return sources.stars, calls


def broken(stars, calls):
    return {violation.promise for violation in checker.check(stars, Record(calls))}


def test_true_answers_pass(played):
    assert broken(*played) == set()


def _answer(kind, edit):
    def falsify(call):
        is_it = isinstance(call, Ask) and call.kind == kind
        return replace(call, answer=edit(call.answer)) if is_it else call

    return "exact", falsify


def _each(kind, **edits):
    def falsify(call):
        if isinstance(call, kind) and not call.error:
            return replace(
                call, **{name: edit(getattr(call, name)) for name, edit in edits.items()}
            )
        return call

    return falsify


def _all_one(name):
    return lambda table: table.drop_columns(name).append_column(name, pa.array([1] * len(table)))


FALSEHOODS = {
    **{f"{kind}: a row is lost": _answer(kind, lambda it: it[1:]) for kind in [*KINDS, "groups"]},
    "a row comes twice": _answer("rows", lambda it: pa.concat_tables([it, it[:1]])),
    "a new column is lost": _answer("rows", lambda it: it.drop_columns("extra_0")),
    "stored objects merge": _answer("rows", _all_one("object_id")),
    "groups merge": _answer("groups", _all_one("group_id")),
    "a retraction is early": ("exact", _each(Withdraw, version=lambda it: it + 1)),
    "other objects": ("objects", _each(Send, objects=lambda it: [(row, 1) for row, _ in it])),
    "no stars": ("receipts", _each(Send, pairs=lambda it: it | {STARS: it[STARS][:0]})),
    "no neighbours": ("receipts", _each(Send, pairs=lambda it: it | {CATALOG: it[CATALOG][:0]})),
    "a stale answer": ("fresh", _each(Ask, version=lambda it: it - 1)),
    "a forgery is stored": ("keys", lambda it: replace(it, version=99) if it.error else it),
    "a refusal": ("answered", _each(Withdraw, error=lambda _: "Unavailable")),
    "a denial": ("answered", _each(Withdraw, error=lambda _: "Denied")),
}


@pytest.mark.parametrize("name", FALSEHOODS)
def test_a_falsehood_is_caught(played, name):
    (stars, calls), (promise, falsify) = played, FALSEHOODS[name]
    assert promise in broken(stars, list(map(falsify, calls)))


@pytest.mark.parametrize(
    ("user", "instant", "allowed"),
    [
        ("owner", 5, {1}),
        ("owner", 35, {None}),
        ("owner", 45, {2}),
        ("guest", 5, {None}),
        ("guest", 11, {None, 1}),
        ("guest", 15, {1}),
        ("guest", 25, {None}),
        ("guest", 45, {None}),
        ("stranger", 15, {None}),
    ],
)
def test_a_private_table_must_be_seen_just_while_it_is_granted(user, instant, allowed):
    for rows in (None, 1, 2):
        look = Look(user=user, way="sql", rows=rows, began=instant, ended=instant)
        is_caught = any(checker.private(Record([*STEPS, look]), None))
        assert is_caught == (rows not in allowed)
