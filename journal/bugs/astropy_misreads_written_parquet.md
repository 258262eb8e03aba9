# The manual's advice gave rounded ids in astropy

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** It said to write Parquet for astropy, which reads integers with nulls as doubles, and fails on text with nulls.

**The cause.** The file is sound, and the advice was wrong.

**The fix.** The manual now advises ECSV, or `to_astropy`. astropy's own form has no nulls, only masks, so writing that would have made every other reader of Parquet wrong.

**Its test** is `test_astropy_reads_a_long_id_beside_a_missing_one` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** None is known.

**Independent check.** A tester followed the new advice with extreme integers of five types and with text, each beside a null. Plain and gzipped ECSV, and to_astropy, gave every value and every null exactly.
