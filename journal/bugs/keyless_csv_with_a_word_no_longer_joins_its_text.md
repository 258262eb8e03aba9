# A CSV without a key was refused for a word, though its catalog had text there

**Found by** an independent tester of the clients.

**How it showed.** The first batch had named a column in `as_text`. A later file with `<20` among its numbers was stored with a key, and refused without one. This was a regression in Python.

**Cause.** Its key was made from the rows as they were guessed, before the catalog's columns of text were applied.

**Fix.** A table that cannot be read as guessed is hashed with those columns as text. Any other keeps the key that it always had.

**Test.** `test_a_word_among_numbers_joins_a_column_of_text_and_only_once`, in [`test_files_stored_once.py`](../../tests/test_files_stored_once.py), fails without the fix.

**Cost.** None.

**Independent check.** A keyless CSV with `<20` joined its catalog's text column, and its rerun and a grown copy were refused.
