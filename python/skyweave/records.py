"""What a store reports about its batches, catalogs and queries."""

from dataclasses import dataclass, field

import pyarrow as pa


@dataclass(frozen=True)
class Receipt:
    """Proof that a batch is stored, with its matches.

    Attributes:
        key: The batch's key, which is made up if none was given.
        version: The first version that has the batch or, while parts are awaited, this part.
        rows: How many rows the batch has or, while parts are awaited, this part.
        parts_awaited: How many parts of a bulk load are still to come. At 0 the batch is visible.
        matches: By catalog, the batch's pairs with all that was committed before it, in no
            particular order: `left_id` (the batch's), `right_id` and `sep_arcsec`.
        expired: Whether its version has expired, so that `matches` is empty.
        timings: The seconds that each phase took.
    """

    key: str
    version: int
    rows: int
    parts_awaited: int
    matches: dict[str, pa.Table] = field(compare=False)
    expired: bool = field(compare=False)
    timings: dict[str, float] = field(compare=False)

    def __repr__(self) -> str:
        matches = "".join(
            f", {pairs.num_rows:,} pairs with {name}" for name, pairs in self.matches.items()
        )
        awaited = f", {self.parts_awaited} parts awaited" if self.parts_awaited else ""
        return (
            f"<Receipt {self.key!r}: {self.rows:,} rows at version {self.version}"
            f"{matches}{awaited}>"
        )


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
