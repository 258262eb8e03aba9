# A guessed id repeated in a large table

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** Among 17 million rows, one repeat was missed, so a pair's `left_id` led to two rows.

**The cause.** Beyond 8 million rows, only a share of the ids was compared, to bound memory.

**The fix.** Sorted runs of the ids' hashes wait in temporary files, and are merged.

**Its test** is `test_one_repeat_among_millions_of_guessed_ids_is_found` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** Such a table takes 8 bytes a row in `TMPDIR` meanwhile.

**Independent check.** A tester repeated the first of nine million ids in the last row of a second file, as integers and as strings. The rows were numbered in both cases, and the ids were kept when nothing repeated.
