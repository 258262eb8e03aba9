# A later CSV lost the words of a column of text

**This is fixed.**

**Found by** an independent tester of writes.

**How it showed.** In a catalog's column of text, a later file's `-` and `NA` were stored as nulls if its other values were numbers.

**The cause.** The file's own values made the column numbers, among which such words mean a missing value.

**The fix.** Such a column is read as text if the catalog has it as text, as one with leading zeros already was. A token that may not read the catalog's columns still sends nulls, unless it gives `as_text`.

**Its test** is `test_a_later_file_keeps_its_words_in_a_catalogs_column_of_text` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** A CSV that has such words among numbers costs one more call, for the catalog's columns.
