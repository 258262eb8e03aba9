"""The objects of a receipt, which become a table only when somebody asks for them."""

from collections.abc import Callable
from functools import cached_property

import pyarrow as pa


class Objects:
    """Gives the same table whether the rows came with the receipt or are read from the catalog."""

    def __init__(self, read: Callable[[], pa.Table]) -> None:
        self._read = read

    @cached_property
    def table(self) -> pa.Table:
        names = ["id", "object_id"]
        rows = pa.table(self._read().columns, names=names)
        return rows.sort_by([(name, "ascending") for name in names])

    def __getstate__(self) -> dict[str, pa.Table]:
        return {"table": self.table}
