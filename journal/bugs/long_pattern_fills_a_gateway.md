# One reader's pattern of table names took a gateway a gibibyte and four seconds

**Found by** an independent check.

**How it showed.** An independent check asked Flight SQL for the tables whose names match a pattern of 3 MB. The gateway grew by 1,080 MiB, and one of the threads that serve queries stood still for 3.9 s.
That six such calls at once would take it past 4 GiB is inferred. This has no script.

**Cause.** The pattern is compiled as a regular expression, once for each table. Nothing limited it but the 4 MiB of a message.

**Fix.** The patterns and lists of such a question may take 1 KiB, and other calls get a turn between one table and the next (`wire/flight_sql/metadata.rs`).

**Test.** `test_a_long_pattern_of_names_is_not_compiled`, in `tests/sharing/test_slow_questions.py`.

**Cost.** That limit. A table's name has at most 128 bytes.

**Independent check.** The fix was only read, and its test was run once.
