"""The pairs of a receipt that did not come with it."""

from collections.abc import Callable, Collection, Iterator, Mapping

import pyarrow as pa

from skyweave.errors import OutcomeUnknown, Unavailable


class UnreadMatches(Mapping[str, pa.Table]):
    """Reads the pairs with each catalog when they are first asked for, and then keeps them."""

    def __init__(self, catalogs: Collection[str], read: Callable[[str], pa.Table]):
        self._tables: dict[str, pa.Table | None] = dict.fromkeys(catalogs)
        self._read = read

    def __getitem__(self, catalog: str) -> pa.Table:
        if self._tables[catalog] is None:
            try:
                self._tables[catalog] = self._read(catalog)
            except Unavailable as error:
                # A sender takes Unavailable to mean that the batch was not stored.
                raise OutcomeUnknown(
                    f"the batch is stored, but its pairs with '{catalog}' can't be read ({error})"
                ) from None
        return self._tables[catalog]

    def __contains__(self, catalog: object) -> bool:
        return catalog in self._tables

    def __iter__(self) -> Iterator[str]:
        return iter(self._tables)

    def __len__(self) -> int:
        return len(self._tables)
