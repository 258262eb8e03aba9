# A folder's sexagesimal file was skipped as invalid

**Found by** an independent tester of the clients.

**How it showed.** With `skip_invalid`, a file of sound sexagesimal positions was left out whole if a file of decimal ones came before it. In the other order, the folder was refused.

**Cause.** The rule that an angle in another form is never skipped was kept only in a sexagesimal column.

**Fix.** A decimal column keeps it too.

**Test.** `test_a_sexagesimal_file_after_a_decimal_one_is_not_skipped_as_invalid` in `tests/files/test_other_positions.py`.

**Cost.** None is known.
