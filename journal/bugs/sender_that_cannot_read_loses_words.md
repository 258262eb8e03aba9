# A sender that may not read lost words, and stored a grown folder twice

**Found by** the developer who mended [the words](later_csv_loses_words_of_a_text_column.md) and [the folders](grown_folder_is_stored_twice.md) for other senders.

**How it showed.** With a token that may only ingest, a later CSV's `NA` in a column of text was stored as a null. A folder that had gained a file was stored again whole.

**Cause.** Both fixes were in the client, which listed the catalogs or searched their rows. Such a token may do neither.

**Fix.** Whoever may write to a catalog can now ask for its columns, and for those of its latest keys that were made from rows ([0571](../0571-reruns-without-a-key.md)). That replaces the listing, and the special cases for such a sender. One of those refused positions in radians unless their columns were named.

**Test.** The first three in [`test_narrow_tokens.py`](../../tests/cluster/test_narrow_tokens.py).

**Cost.** Such a sender learns the columns, and the size and a hash of each recent batch that had no key. A visit with units makes a cheaper call than before, at a visit's priority.
