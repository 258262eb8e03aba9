# One flipped bit in a checkpoint's position hid batches from an embedded store, which then deleted them

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `embedded_checkpoint_position_is_unchecked.py`, and the first half of `one_bit_in_the_embedded_ledger.py`, raised the position under which the checkpoint is filed. The entries between were skipped.

**The cause.** The log chooses entries by the position that it filed, which has no checksum. The state inside has one, and holds the position too, but the two were never compared.

**The fix.** `Ledger::read` compares them, for both kinds of log, and refuses.

**The test.** `test_a_checkpoint_under_the_wrong_position_is_refused`, in `tests/embedded/test_wrong_ledger.py`.

**The cost.** Nothing.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. 6,296 single bits were flipped in turn, in the headers, pointers and cells of a `ledger.sqlite` that had a checkpoint. Each gave the right answer or a refusal, and after each refusal the sound file gave the right answer.
