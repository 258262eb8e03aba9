# The first row of a CSV can be taken for its header

**This is fixed.** The answer lacked that row, and there was no error. The columns' names showed it, for they were that row's values.

**Found by** [the independent check](../0480-the-check-of-11b8bb52.md). Of 140 layouts with a commented header, `c3ba1ca0` refused 136, and four lost their first row.
`11b8bb52` refuses all 140. What is left is a file whose header is spaced differently from its rows.

**How it shows.** The header is a comment that names no position, with a space after each comma and a space inside a name, such as `# star, V (mag)`. The rows have no space after their commas.
The first has no number, but a word above the numbers, as in `vega,sat`. The reader then takes the comment for a sentence.

**The fix.** Nothing sure tells that comment from `# Bright stars, from Ann`, so both are now refused. So is a single column under any comment, unless its name is a usual one.
Two earlier fixes had tried to tell sentences from names by their spaces, and each left a case. The price is that a few sound files are refused, with the remedy. A header that names a position is never affected.

A second independent attempt then found six more layouts that lost a row. In four, the comment was divided otherwise than the rows, so a line with a number is now doubted under any comment.
In the others, a value passed for a name. An underscore now shows a name only if the values below have none, and a comment shows the header only if it repeats all the names.

**Its test** is in [`test_text_lines.py`](../../tests/files/test_text_lines.py).
