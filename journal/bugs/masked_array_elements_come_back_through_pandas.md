# The masked elements of an array came back through pandas

**Found by** an independent tester of [the first fix](masked_values_come_back_through_pandas.md).

**How it showed.** If pandas had read astropy's Parquet file, the masked elements of a column of arrays were stored as data.

**Cause.** A mask was applied only to lists of a fixed size, and pandas gives plain ones.

**Fix.** It is applied to those too.

**Test.** `tests/files/test_lost_blanks_and_masks.py`.

**Cost.** None is known.
