# Padded numbers were compared letter by letter

**Found by** the developer who [chose which padded numbers are text](../0096-missing-and-padded-numbers.md).

**How it showed.** The greatest of `007`, `7` and `10` was `7`. That of `+12` and `9` was `9`, and a column's `09` came after another's `010`.

**Cause.** They are text so that they come back as they were written. Only text with words among its numbers was marked against being put in order.

**Fix.** Numbers of several widths get that mark too. Codes of one width sort rightly, so they only note their width. A comparison of two widths is refused, and a later batch of another width marks the column.
Making numbers of them all was the other choice, but `007` would become the same as `7`, and stored catalogs would clash with their next file.

At first a catalog knew only whether some batch of its integers had several widths, and guessed that the others had the width of the codes that came later. So `10` and `99`, and then `007`, sorted by letters.
It now notes the one width that all of them have, in spare values of the byte that says what a column has held. If that is unknown, as in an earlier release's catalog, the column is marked when it becomes text.
Marking it always would have refused `1001` and then `0930`, which is a sound column of times.

**Tests.** `test_numbers_of_several_widths_are_not_put_in_order_as_text` and `test_codes_are_compared_only_with_codes_of_their_width`, in [`test_mixed_columns.py`](../../tests/files/test_mixed_columns.py).

**Cost.** To order such a column by its characters needs `as_text` or a cast.

**Independent check.** The cast that the refusal advises did not help if it was selected and then sorted by its name, because a cast keeps its operand's marks. The guard now follows such a column back to its cast.
A second check found that a key which is written twice in `GROUP BY` lent its cast to the next column. `test_a_key_that_is_written_twice_lends_its_cast_to_no_other` shows it.
Later checks found [needless refusals](padded_numbers_of_one_width_cannot_be_sorted.md).
