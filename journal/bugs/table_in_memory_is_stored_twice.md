# A table in memory that is ingested twice without a key is stored twice

**This is a stated limit, and will not be changed.**

**Found by** an independent tester of the manual's warnings.

**How it shows.** After two calls of `sky.ingest("stars", table)`, the catalog has every star twice. [The same file is refused](python_rerun_doubles_every_row.md).

**Why it stays.** The released manual promises that such a call "always stores a new batch". A program that relies on that and a cell that is run twice make the same calls. [0571](../0571-reruns-without-a-key.md) has the evidence.

**Test.** `test_a_table_in_memory_is_a_new_batch_each_time_unless_it_has_a_key`, in [`test_reruns_in_python.py`](../../tests/test_reruns_in_python.py).
