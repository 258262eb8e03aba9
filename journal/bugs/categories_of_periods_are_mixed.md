# Periods of different frequencies were mixed if they were categories

**Found by** an independent tester of the clients.

**How it showed.** A catalog had a categorical column of pandas periods in days, and accepted a batch with one in months. Both came back as plain counts. Besides, `to_pandas` raised a `JSONDecodeError` for a `UNION` of periods in days and in months.

**Cause.** Arrow for Rust forgets the extension type of a dictionary's values, and with it the frequency. A `UNION` dropped the frequency that its sides disagreed on, but kept the name of the type, which pandas cannot read without one.

**Fix.** Such categories are made plain columns before they leave Python (`python/skyweave/_tables.py`), so [their frequency is compared](periods_of_another_frequency_change.md). A `UNION` drops the name with the frequency, and gives plain counts, just as it gives plain numbers for different units (`sql/src/exact/types.rs`).

**Test.** `test_nor_may_periods_that_are_categories` and `test_a_union_of_periods_has_plain_counts_if_their_frequencies_differ`, in `tests/test_units.py`, were seen to fail without the fix.

**Cost.** None. A catalog that was begun earlier with such a column has no frequency, and never gets one.

**Independent check.** Categories of periods, and those of `cut` and `qcut`, were ingested from frames, empty frames and datasets. None was refused, and the frames' values and nulls came back. Mixing frequencies was not tried.
