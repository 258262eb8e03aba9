"""The objects of a receipt, which become a table only when somebody asks for them."""

from collections.abc import Callable
from functools import cached_property, partial

import pyarrow as pa

from skyweave.errors import Error


class Objects:
    """Gives the same table whether the rows came with the receipt or are read from the catalog."""

    def __init__(self, read: Callable[[], pa.Table]) -> None:
        self._read = read

    @cached_property
    def table(self) -> pa.Table:
        names = ["id", "object_id"]
        rows = pa.table(self._read().columns, names=names)
        return rows.sort_by([(name, "ascending") for name in names])

    def __getstate__(self) -> dict[str, object]:
        """A worker must be able to return a stored batch's receipt, even without its objects."""
        try:
            return {"table": self.table}
        except Error as error:
            return {"_read": partial(_fail, error)}


def _fail(error: Error) -> pa.Table:
    raise error
