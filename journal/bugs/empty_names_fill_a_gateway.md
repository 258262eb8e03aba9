# A query that listed millions of empty names took three times the memory that it was charged

**Found by** an independent check of another fix.

**How it showed.** The independent check of [hand-made schemas](small_schemas_fill_memory.md) sent a note of 31 MiB that was one list of columns. The gateway grew by 790 MiB, and had charged 256. This has no script.

**Cause.** An empty name is one byte of a message, and 24 of memory.

**Fix.** A question's lists of columns, conditions and tables are not read past 131,072 items (`query/lists.rs`). The gateway now grows by 42 MiB.

**Test.** `test_a_long_list_of_empty_names_is_not_read`, in `tests/sharing/test_slow_questions.py`.

**Cost.** A question with so long a list is told only that its message is garbled.

**Independent check.** The fix was only read, and its test was run ten times.
