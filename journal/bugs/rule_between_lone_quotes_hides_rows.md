# Two lone quotes swallow rows if a rule lies between them

**Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](lone_quotes_swallow_rows.md), and the release has it too.

**How it showed.** If two cells of a text table each hold a lone quote, and a rule of dashes lies between them, the rows between them become part of one cell.

**Cause.** The check of lone quotes passed over blank lines and most comments. A rule, a padded comment and a comment that held the second quote were no whole rows, and so ended the doubt.

**Fix.** Every line that the reader would leave out is passed over. At least two lines must be whole rows, so a value whose last line is `# heading` is still read.

**Test.** `test_no_line_that_is_left_out_lets_lone_quotes_swallow_rows` in [`test_rare_layouts.py`](../../tests/files/test_rare_layouts.py).

**Cost.** None is known.

**Independent check.** Lone quotes round a rule were refused (the tester's case was by the earlier builds too), and sound quoted values with a rule or a `#` line inside were read whole.
