# A first row of words became the header

**This is fixed.**

**Found by** a review of what the journal had left open.

**How it showed.** `# star kind` above `vega,A` and `sirius,B` gave one row, in columns called `vega` and `A`.

**The cause.** A line without a number was doubted only under a comment that was divided just as the rows were. Each earlier fix had added one more way of dividing it.

**The fix.** The burden is now on the line. Under any comment that has a word for each column, it is the header only if it has a usual name, or a word above a column that has digits in every row.

One case cannot be told from a sound file: a row of words, one of which is `id` or `name`, has the very bytes of a header under a title.

**Its test** is `test_a_row_of_words_is_not_the_header_under_a_comment_that_may_be` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** A table of nothing but words, with no usual name, is refused under a comment. Such a table has no positions, so only SQL could use it.

**Independent check.** A tester tried blank lines, second comments, other separators and missing values, and those files were refused. Under the comment star kind, a first row Vega,A above HD1,B and HD2,B still became the header, as the fix's rule about digits allows. That has [its own entry](near_names_are_still_misread.md).
