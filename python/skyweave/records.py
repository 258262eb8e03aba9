"""What a store reports about its batches, catalogs and queries."""

import textwrap
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import pyarrow as pa

from skyweave import _html
from skyweave._objects import Objects


def _counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


@dataclass(frozen=True)
class Receipt:
    """Proof that a batch is stored, with its matches.

    Attributes:
        key: The batch's key, which is made up if none was given.
        version: The first version that has the batch or, while parts are awaited, this part.
        rows: How many rows the batch has or, while parts are awaited, this part.
        parts_awaited: How many parts of a bulk load are still to come. At 0 the batch is visible.
        matches: By name, the batch's pairs with all that was committed before it, in no
            particular order: `left_id` (the batch's), `right_id`, `sep_arcsec`, and any columns
            that a `Match` asked for.
        unread: The matches whose pairs did not come with the receipt, each with its radius in
            arcseconds. It is empty unless the pairs took over 256 MiB, or could not be found before
            the timeout, or had a `where` that failed on some row, or are with a table that is no
            longer shared with you. `matches` then reads them when you first ask for them, and
            raises `OutcomeUnknown` if it still can't. To count them, or to write them to a file
            without holding them all, use `Sky.match` with `batch=key`.
        expired: Whether its version has expired, so that `matches` is empty.
        timings: The seconds that each phase took.
        retracted: Whether the batch has been retracted since. Its rows are then not in the
            catalog, and sending it again has not brought them back. A new key does.
        retracted_at: The first version without the batch, if it has been retracted.
        skipped: How many rows `skip_invalid` left out of the table. Only `ingest` knows that.
        waited_for: If a cluster took over 200 ms, what it waited for: the addresses of nodes,
            `ledger`, or the name of the gateway.
    """

    key: str
    version: int
    rows: int
    parts_awaited: int
    matches: Mapping[str, pa.Table] = field(compare=False)
    unread: dict[str, float] = field(compare=False)
    expired: bool = field(compare=False)
    timings: dict[str, float] = field(compare=False)
    retracted: bool = field(default=False, compare=False)
    retracted_at: int | None = field(default=None, compare=False)
    skipped: int = field(default=0, compare=False)
    _objects: Objects | None = field(default=None, compare=False)
    waited_for: list[str] = field(default_factory=list, repr=False, compare=False)

    @property
    def objects(self) -> pa.Table | None:
        """Each row's `id` and `object_id`, in order of id, or None without `associate`.

        For a large batch, or one that was stored before, they are read when you first ask.
        """
        return None if self._objects is None else self._objects.table

    def __repr__(self) -> str:
        matches = "".join(
            f", {'unread pairs' if count is None else _counted(count, 'pair')} with {name}"
            for name, count in self._counts()
        )
        awaited = f", {_counted(self.parts_awaited, 'part')} awaited" if self.parts_awaited else ""
        return (
            f"<Receipt {self.key!r}: {_counted(self.rows, 'row')} at version {self.version}"
            f"{matches}{awaited}{self._retraction()}>"
        )

    def _repr_html_(self) -> str:
        awaited = f", with {self.parts_awaited} parts awaited" if self.parts_awaited else ""
        pairs = ((name, "unread" if count is None else count) for name, count in self._counts())
        return _html.card(
            f"Receipt for {self.key}",
            f"{self.rows:,} rows at version {self.version}{awaited}{self._retraction()}",
            _html.table(("matched with", "pairs"), pairs),
        )

    def _retraction(self) -> str:
        return f", retracted at version {self.retracted_at}" if self.retracted else ""

    def _counts(self) -> list[tuple[str, int | None]]:
        return [
            (name, None if name in self.unread else self.matches[name].num_rows)
            for name in self.matches
        ]


@dataclass(frozen=True)
class Batch:
    """One of a catalog's batches, as `Sky.batches` lists it.

    Attributes:
        key: Its key.
        version: The first version that has it.
        rows: How many rows it has.
        retracted: Whether it has been retracted since.
        retracted_at: The first version without it, if it has been retracted.
        time: When it was committed, in UTC. It is None if release 0.5 or earlier stored it.
    """

    key: str
    version: int
    rows: int
    retracted: bool
    retracted_at: int | None
    time: datetime | None = field(default=None, repr=False, compare=False)


@dataclass(frozen=True)
class Change:
    """A batch, a withdrawal or a retraction, as `Sky.follow` gives it.

    Attributes:
        key: The batch's key.
        version: The first version that has the batch or, for a retraction, that no longer has it.
        rows: How many rows the batch brought. A withdrawal is a batch of no rows. For a
            retraction, it is how many of them had not been withdrawn already.
        retracted: Whether this is a retraction. A batch's arrival never says so, even if the
            batch has been retracted since, for that is a change of its own.
        ends_version: Whether this is the last change of its version. Once you have dealt with such
            a change, its version is the `since` to resume from.
        withdrawn: For a withdrawal or an upsert, the ids whose earlier rows went, in order.
            Otherwise it is empty.
        table: With `rows=True`, the batch's rows as they were stored, in no particular order.
            A retraction has None.
        receipt: With `receipts=True`, the batch's `Receipt`. A retraction has None.
    """

    key: str
    version: int
    rows: int
    retracted: bool
    ends_version: bool
    withdrawn: list[Any] = field(default_factory=list, hash=False, repr=False)
    table: pa.Table | None = field(default=None, compare=False, repr=False)
    receipt: Receipt | None = field(default=None, compare=False, repr=False)


@dataclass(frozen=True)
class Catalog:
    """What a catalog holds.

    Attributes:
        name: Its name.
        version: The version of its newest batch.
        rows: How many rows it has.
        batches: How many batches they came in.
        margin_rows: How many more rows are copies in margins.
        cells: How many cells it has segments for.
        id, ra, dec: The columns that have these roles, as none of a saved result does.
        saved: Whether it is a saved result.
        schema: All its columns.
        bytes: What it counts for in a quota.
        owner: The user whose it is, if it has one.
        shared_with: "read" or "write", by user. Only its owner and an operator see them all.
        retention_days: For how long it keeps its batches, if `Sky.retain` has set that.
    """

    name: str
    version: int
    rows: int
    batches: int
    margin_rows: int
    cells: int
    id: str | None
    ra: str | None
    dec: str | None
    saved: bool
    schema: pa.Schema = field(repr=False)
    bytes: int = field(default=0, repr=False, compare=False)
    owner: str | None = field(default=None, repr=False, compare=False)
    shared_with: dict[str, str] = field(default_factory=dict, repr=False, compare=False)
    retention_days: float | None = field(default=None, repr=False, compare=False)

    def _repr_html_(self) -> str:
        roles = f"ids in '{self.id}', positions in '{self.ra}' and '{self.dec}'"
        note = f"{self.rows:,} rows at version {self.version}; "
        note += "a saved result" if self.saved else roles
        return _html.card(f"Catalog {self.name}", note, _html.columns(self.schema))


class Catalogs(list[Catalog]):
    """A list of catalogs, which a notebook shows as a table."""

    def _repr_html_(self) -> str:
        def row(catalog: Catalog) -> tuple[object, ...]:
            columns = textwrap.shorten(", ".join(catalog.schema.names), 80, placeholder=" ...")
            return catalog.name, catalog.rows, catalog.batches, catalog.version, columns

        return _html.table(("catalog", "rows", "batches", "version", "columns"), map(row, self))


@dataclass(frozen=True)
class Export:
    """A catalog that has been written out.

    Attributes:
        path: The collection's folder, or the file.
        version: The snapshot that it holds.
        rows: How many rows, not counting the margin's copies.
    """

    path: str
    version: int
    rows: int


@dataclass(frozen=True)
class RunningQuery:
    """A query that is under way.

    Attributes:
        id: What to cancel it by.
        user: Who asked.
        question: What they asked, in one line.
        age_seconds: How long ago.
        progress: About how much of it is done, from 0 to 1.
        rows: How many rows it has sent or counted.
    """

    id: str
    user: str
    question: str
    age_seconds: float
    progress: float
    rows: int
