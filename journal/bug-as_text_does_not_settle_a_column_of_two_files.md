# `as_text` does not settle a column that a later file fills with digits

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-later_csv_turns_numbers_into_text.md).

**How it shows.** A catalog begins with `2b` in a column that is named in `as_text`, and a later CSV has `3` there. `where="grade >= '2'"` is then refused, even after that batch has been retracted, or replaced with `as_text` as the error advises. Commit `5727d02d` answered it.

**Cause.** `batch/src/evolve.rs` cannot tell a column of `as_text` from a guessed one, and marks it as a mixture of words and numbers. Nothing clears that mark.

**Test.** [`as_text_does_not_settle_a_column_of_two_files.py`](../tests/known_issues/as_text_does_not_settle_a_column_of_two_files.py), which is expected to fail.
