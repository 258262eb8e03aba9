# A catalog that commit 5aa71dc began from a pyarrow table can refuse the next such table

**This is open.** It is a refusal, and nothing is lost.

**Found by** an independent tester of the clients, and proved by a developer on a store that the old build had made.

**How it shows.** That build stored such a table's `mag.mask` or `time.jd1` as a column. This one [reads astropy's notes](bug-arrow_table_ignores_its_metadata.md), so the same table now has other columns, and the catalog refuses it.

**What was tried.** The remedy was tried with masks, times, coordinates, bytes, arrays and a range index, and worked for all six. No fix was built. Falling back to the old meaning by itself would store masked values as real ones again, without a word.

**Its test** is [`old_catalog_refuses_astropys_notes.py`](../tests/known_issues/old_catalog_refuses_astropys_notes.py), which is expected to fail.
