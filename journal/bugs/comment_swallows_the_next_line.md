# A comment that ended in a carriage return swallowed the rest of a statement

**Found by** an independent tester of the web services and files.

**How it showed.** In SQL whose lines ended in CR alone, a `WHERE` after a `--` comment was ignored.

**Cause.** The parser ends such a comment only at a line feed.

**Fix.** A statement or a condition with such a comment is refused (`check_comment_ends`, in `query/src/grammar.rs`).

**Test.** `test_nothing_is_lost_behind_a_comment_that_ends_in_a_carriage_return`, in `tests/test_conditions.py`, was seen to fail without the fix.

**Cost.** None.
