# Units slid to other columns if the first was not called `id`

**Found by** a developer, in what [an earlier fix](unit_of_two_words_slides_the_units.md) had left open.

**How it showed.** Under `HIP ra dec plx rv`, the line `deg deg mas km s-1` gave `dec` the unit `mas`, and every row lay on the equator. So did a line between tabs that had lost its first blank.

**Cause.** Only a unit on an id raised a doubt.

**Fix.** Between spaces, a line is refused if two of its fields may be one unit, unless a rule shows where each belongs. A short line between other separators is refused if a position's units stand before its columns.

A short line that gives no such sign has the same bytes as one whose last blanks an editor has trimmed. That is [a limit](../../docs/reference/files.md#what-no-reader-can-notice).

**Test.** `test_units_do_not_slide_under_a_first_column_of_any_name` in [`test_rare_layouts.py`](../../tests/files/test_rare_layouts.py).

**Cost.** A column in `s-1` that follows one in `km` needs two spaces before its unit.

**Independent check.** `deg deg mas km s-1` under `HIP ra dec plx rv` is now refused, and so are sound lines with `arcsec cm-2` or `mas kms-1`, which the release read rightly.
