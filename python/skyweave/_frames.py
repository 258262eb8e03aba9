"""Arrow tables as pandas and astropy ones, with no null turned into a number."""

from __future__ import annotations

from typing import TYPE_CHECKING

import pyarrow as pa

if TYPE_CHECKING:
    import astropy.table
    import numpy
    import pandas


def to_pandas(table: pa.Table) -> pandas.DataFrame:
    """Left to itself, pyarrow makes floats of integers with nulls, which rounds long ids."""
    import pandas as pd

    def series(column: pa.ChunkedArray) -> pd.Series:
        if not (column.null_count and pa.types.is_integer(column.type)):
            return column.to_pandas()
        values = column.fill_null(0).to_numpy()
        return pd.Series(pd.arrays.IntegerArray(values, column.is_null().to_numpy(), copy=True))

    return pd.DataFrame({name: series(table[name]) for name in table.column_names})


def to_astropy(table: pa.Table) -> astropy.table.Table:
    """Columns with nulls are masked, and those that came with a unit get it back."""
    from astropy.table import Column, MaskedColumn, Table

    def column(field: pa.Field, values: pa.ChunkedArray) -> Column:
        unit = (field.metadata or {}).get(b"unit", b"").decode() or None
        described = {"name": field.name, "unit": "arcsec" if field.name == "sep_arcsec" else unit}
        if values.null_count:
            return MaskedColumn(_filled(values), mask=values.is_null().to_numpy(), **described)
        return Column(_filled(values), **described)

    return Table(list(map(column, table.schema, table.columns)), copy=False)


def _filled(values: pa.ChunkedArray) -> numpy.ndarray:
    if pa.types.is_string(values.type):
        return values.fill_null("").to_numpy().astype(str)
    if pa.types.is_integer(values.type) or pa.types.is_boolean(values.type):
        values = values.fill_null(pa.scalar(0).cast(values.type))
    return values.to_numpy()
