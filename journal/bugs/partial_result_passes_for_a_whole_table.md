# A partial result passed for a whole table

**Found by** an independent tester of the clients.

**How it showed.** A result of `allow_partial` was given to `match`, `sql` or `ingest` as a table. The new answer had no `missing`, and the catalog lacked that sky without a word.

**Cause.** A result is sent as any stream is. Only `save` looked at what it lacked.

**Fix.** It is refused where tables become Arrow (`python/skyweave/_tables.py`). Passing the mark on was no option: the missing rows could have joined any row, anywhere. `to_arrow()` is the way to say that they do not matter.

**Test.** `test_a_partial_answer_is_not_taken_for_a_whole_table`, in [`test_disk.py`](../../tests/embedded/test_disk.py), fails without the fix.

**Cost.** A program that did this gets an error, but only while some sky is missing.
