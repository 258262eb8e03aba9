# The first row of a CSV can be taken for its header

**This is open.** The answer lacks that row, and there is no error. The columns' names show it, for they are that row's values.

**Found by** [the independent check](0480-the-check-of-11b8bb52.md). Of 140 layouts with a commented header, `c3ba1ca0` refused 136, and four lost their first row.
`11b8bb52` refuses all 140. What is left is a file whose header is spaced differently from its rows.

**How it shows.** The header is a comment that names no position, with a space after each comma and a space inside a name, such as `# star, V (mag)`. The rows have no space after their commas.
The first has no number, but a word above the numbers, as in `vega,sat`. The reader then takes the comment for a sentence.

**What could be done.** Little tells that comment from `# Bright stars, from Ann`, which a test wants accepted. P144 says that a layout with two readings is refused, so both would have to be.

**Its test** is [`first_row_taken_for_a_header.py`](../tests/known_issues/first_row_taken_for_a_header.py), which is expected to fail.
