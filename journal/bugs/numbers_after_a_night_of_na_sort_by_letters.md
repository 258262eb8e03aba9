# Numbers that came after a file of nothing but `NA` sorted by their letters

**Found by** an independent tester of the clients. It was a regression from [keeping a later file's words](later_csv_loses_words_of_a_text_column.md).

**How it showed.** A column had only `NA` in a catalog's first CSV, and `9.5`, `10.5` and `NA` in the next. Its greatest value was then `9.5`.

**Cause.** A file's numbers are read again as text if the catalog's column is text. That dropped the sign that they are numbers, as if their sender had asked for text.

**Fix.** Such a column now comes marked as having numbers and words, unless it may be more of the catalog's padded codes (`Table::joining_text_in`). Putting it in order is then refused, as for one file with all those rows.

**Test.** `test_numbers_that_join_a_column_of_text_are_not_put_in_order`, in [`test_mixed_columns.py`](../../tests/files/test_mixed_columns.py), fails without the fix.

**Cost.** None.
