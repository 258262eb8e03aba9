# A later batch's periods came back as other dates

**Found by** an independent tester of the clients.

**How it showed.** In the script `periods_of_another_frequency_change`, a catalog had a pandas `Period` in days, and a batch with one in months was accepted. 2020-01 came back as 1971-08-24.

**Cause.** A period is stored as a count, and its frequency is only in the metadata, which was not compared.

**Fix.** The frequency counts as the unit of the column (`clashing_units`, in `batch/src/units.rs`). So a batch, a part or a file with another one is refused. Outside pandas a period is still its count, as `docs/reference/files.md` now says.

**Test.** `test_the_periods_of_pandas_may_not_differ_in_frequency`, in `tests/test_units.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** It held for dicts, indexes, files, Polars, parts and keys. Periods that are the categories of a categorical column still mixed, and `to_pandas` failed on a `UNION` of two frequencies. [Both have been mended](categories_of_periods_are_mixed.md).
