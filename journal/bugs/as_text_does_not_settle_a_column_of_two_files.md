# `as_text` did not settle a column that a later file filled with digits

**Found by** an independent tester of [the fix that caused it](later_csv_turns_numbers_into_text.md).

**How it showed.** A catalog began with `2b` in a column that was named in `as_text`, and a later CSV had `3` there. `where="grade >= '2'"` was then refused for good. Commit `5727d02d` answered it.

**Cause.** A batch said only whether all its types were guessed. So a gateway could not tell a column of `as_text` from any other, and nothing cleared its mark.

**Fix.** The batch's heading marks each column whose type is settled. Such a column counts as declared, and loses any mark of a mixture (`batch/src/mixtures.rs`).
Text from Parquet or pandas does not clear the mark, because its sender may never have seen the doubt.

**Test.** `test_as_text_settles_a_column_for_good`, in [`test_mixed_columns.py`](../../tests/files/test_mixed_columns.py).

**Cost.** None is known.
