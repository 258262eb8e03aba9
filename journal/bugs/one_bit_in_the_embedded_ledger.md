# One flipped bit in an embedded ledger undid a retraction

**Found by** the independent search of commit 5aa71dc.

**How it showed.** The second half of `one_bit_in_the_embedded_ledger.py` lowered a page's count of rows, which hid the last entry. For its first half, see [the checkpoint's position](embedded_checkpoint_position_is_unchecked.md).

**The cause.** Only batches raised the position that the segments remember, and it was compared with the ledger only on opening.

**The fix.** The embedded log itself tells the store of every entry, and checks against it at every pin and append.

**The test.** `test_a_retraction_that_vanishes_from_the_ledger_is_missed_by_every_process`, in `tests/embedded/test_wrong_ledger.py`.

**The cost.** Each call reads a file of 16 bytes, and each entry writes it.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. 6,296 single bits were flipped in turn, in the headers, pointers and cells of a `ledger.sqlite` that had a checkpoint. Each gave the right answer or a refusal, and after each refusal the sound file gave the right answer.
