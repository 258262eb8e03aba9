# Of VOTables that were joined end to end, only the first was read

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `cat a.vot b.vot` gave the rows of `a.vot`, without a word. It was found by reading, and has no
script.

**Cause.** What followed the first document was read only for its checksum.

**Fix.** A further table there is refused, as one inside the document is.

**Test.** `test_votables_that_are_joined_end_to_end_are_refused` in `tests/files/test_meanings.py`.

**Cost.** None.

**Independent check.** Two joined VOTables, two ECSVs and two CSVs were each refused. Two copies of one Parquet file
that were joined gave the rows of one, which is [now refused too](joined_parquet_files_lose_rows.md).
