# A file of nothing but `nan` spoiled a catalog's column of words

**Found by** an independent tester of the clients. It was a regression from [keeping a later file's words](later_csv_loses_words_of_a_text_column.md).

**How it showed.** A later CSV had only `nan` in a column of text. That was stored as a word, and `max` and `ORDER BY` were then refused for a mixture of numbers and words.

**Cause.** The column was read again as text, and marked as having numbers, though it had none.

**Fix.** It is read again only if it has some value, and marked only if those are numbers.

**Test.** `test_a_later_file_without_numbers_leaves_words_in_order` in [`test_mixed_columns.py`](../../tests/files/test_mixed_columns.py).

**Cost.** None is known.

**Independent check.** A later file of only `nan`, `NaN` or `INDEF` gave nulls and the words still sorted, and `nan` did so in a catalog that the release had made too.
