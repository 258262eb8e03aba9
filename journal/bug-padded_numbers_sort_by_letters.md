# Padded numbers were compared letter by letter

**Found by** the developer who [chose which padded numbers are text](0096-missing-and-padded-numbers.md).

**How it showed.** The greatest of `007`, `7` and `10` was `7`. That of `+12` and `9` was `9`, and a column's `09` came after another's `010`.

**Cause.** They are text so that they come back as they were written. Only text with words among its numbers was marked against being put in order.

**Fix.** Numbers of several widths get that mark too. Codes of one width sort rightly, so they only note their width. A comparison of two widths is refused, and a later batch of another width marks the column.
Making numbers of them all was the other choice, but `007` would become the same as `7`, and stored catalogs would clash with their next file.

A catalog does not know the width of its integers, only whether some batch had several. So it cannot tell `1200` and then `009` from `1001` and then `0930`, which is a sound column of times.
That case is still open.

**Tests.** `test_numbers_of_several_widths_are_not_put_in_order_as_text` and `test_codes_are_compared_only_with_codes_of_their_width`, in [`test_mixed_columns.py`](../tests/files/test_mixed_columns.py).

**Cost.** To order such a column by its characters needs `as_text` or a cast.

**The open case** is shown by [`padded_numbers_sort_by_letters.py`](../tests/known_issues/padded_numbers_sort_by_letters.py), which is expected to fail.

**Independent check.** The cast that the refusal advises did not help if it was selected and then sorted by its name, because a cast keeps its operand's marks. The guard now follows such a column back to its cast.
