"""The pairs of a receipt that did not come with it."""

from collections.abc import Callable, Iterator, Mapping

import pyarrow as pa

from skyweave.errors import Error, OutcomeUnknown


class UnreadMatches(Mapping[str, pa.Table]):
    """Reads each table that is None when it is first asked for, and then keeps it."""

    def __init__(self, tables: dict[str, pa.Table | None], read: Callable[[str], pa.Table]):
        self._tables = tables
        self._read: Callable[[str], pa.Table] | None = read

    def __getstate__(self) -> dict[str, object]:
        """A receipt may be sent to another process, but its connection can't go with it."""
        return {"_tables": self._tables, "_read": None}

    def __getitem__(self, catalog: str) -> pa.Table:
        if self._tables[catalog] is None:
            # Any other kind of error would tell a sender that the batch was not stored.
            problem = f"the batch is stored, but its pairs with '{catalog}' can't be read"
            if self._read is None:
                remedy = "use Sky.match with batch=key"
                raise OutcomeUnknown(f"{problem} from a copy of its receipt; {remedy}")
            try:
                self._tables[catalog] = self._read(catalog)
            except Error as error:
                raise OutcomeUnknown(f"{problem} ({error})") from None
        return self._tables[catalog]

    def __contains__(self, catalog: object) -> bool:
        return catalog in self._tables

    def __iter__(self) -> Iterator[str]:
        return iter(self._tables)

    def __len__(self) -> int:
        return len(self._tables)
