# A later CSV with the name 1.10 was refused

**Found by** an independent tester of [the fix that caused it](csv_ids_become_floats.md).

**How it showed.** The names `1.1` and `1.2` made a column of doubles. The next file had `1.10`, and so text, which the catalog refused.

**Cause.** Each file's type comes from its own values, and only guessed integers could become text.

**Fix.** Guessed doubles can too, if their column has a usual name of ids. Making text of every such fraction was the other choice, but then no later file would fit a catalog that the release began.

**Test.** `test_names_that_were_read_as_fractions_become_text_for_a_later_one`, in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**Cost.** At first an earlier name `7` became the text `7.0`, which [is now refused](whole_name_gains_a_point_when_its_column_becomes_text.md).
