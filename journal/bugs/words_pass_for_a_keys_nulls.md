# Words passed for a key's nulls

**This is fixed.**

**Found by** an independent tester of writes.

**How it showed.** A table with the text `NA` got the receipt of a batch that has nulls there.

**The cause.** Every repeat was compared as if its types had been guessed from a text file.

**The fix.** It is compared so only if they were.

**Its test** is `test_declared_words_do_not_repeat_a_batch_of_nulls` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** None is known.
