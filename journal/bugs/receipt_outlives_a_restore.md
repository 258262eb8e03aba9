# A receipt that read its pairs later could give those of a restored store

**Found by** an independent tester, who tried to break [the fix for results](result_outlives_an_older_copy.md). Its scripts were `receipt_outlives_a_restore` and `digest_ignores_column_types`.

**How it showed.** A receipt had too many pairs to hold, and so would read them when asked. An older back-up was restored meanwhile, and the batch was sent again and got its old version number. The receipt then gave 350,000 pairs of its 14 million, without a word.
The tester also showed that a held result took a copy for its own store, if the copy had the same bits in a column of another type.

**Cause.** A receipt named only its key and its version. And a version's digest had the names of the columns, but not their types.

**Fix.** A receipt that has matches carries the digest of its version, and pairs that are read later are refused unless they come with the same. The digest includes the types.

**Tests.** `test_a_receipt_does_not_read_its_pairs_from_a_store_that_has_other_rows` and `test_a_result_is_refused_by_a_copy_that_has_the_same_bits_in_another_type`, in `tests/backup/test_held_results.py`.

**Cost.** A receipt grows by up to 11 bytes, in a field that earlier builds pass over. A Rust caller of `Receipt::query` has to compare the digests itself.
