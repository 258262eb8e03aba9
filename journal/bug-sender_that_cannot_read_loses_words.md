# A sender that may not read loses words, and stores a grown folder twice

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [the words](bug-later_csv_loses_words_of_a_text_column.md) and [the folders](bug-grown_folder_is_stored_twice.md) for other senders.

**How it shows.** With a token that may only ingest, a later CSV's `NA` in a column of text is stored as a null. A folder that has gained a file is stored again whole.

**Cause.** Both fixes are in the client, which asks for the catalog's columns or rows. Such a token may see neither.

**Test.** [`sender_that_cannot_read_loses_words.py`](../tests/known_issues/sender_that_cannot_read_loses_words.py), which is expected to fail.
