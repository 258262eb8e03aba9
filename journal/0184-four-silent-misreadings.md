# Four more ways in which a text file was silently misread

A review of [0095](0095-lines-that-are-not-rows.md) and [0096](0096-missing-and-padded-numbers.md) found these.

**`a.fit` beside `a.fits.gz` was read twice.** The check knew only the exact name without `.gz`. Now any two names that differ only in their endings are refused.

**A row of a TSV or an ECSV that began with `#12` was dropped.** We had copied astropy, which writes such a row and then loses it on reading.
Keeping the line is no safer, for `#altair 9` may be a row that was commented out. So a line that has every field and a number, under a first column of text, is refused.
A test that pinned the dropping of `#altair 9` was changed. If the first column holds numbers, such a line is still a comment.

**`+12` became `12` in a column of text.** A file with only such values has integers, and a catalog may turn guessed integers into text, in either order of the batches.
If the catalog's column is text already, the file is now read again as text, as was done for leading zeros. And such a file no longer says that its types were guessed,
so a later batch of words is refused instead of respelling what is stored. The cost is that its other columns then need `evolve` to widen.

**One `n.d.` made a column text,** and `max` then gave `n.d.`. A longer list of placeholders would mend one spelling, and nothing can say whether `1,200` is 1200 or 1.2.
Refusing only the comparison was considered, but `max`, `ORDER BY` and two such columns side by side are all sound uses of text. So the reader counts.
A column with more numbers than words is refused, unless it is named as a label, or its values look like codes, or VizieR wrote it. `null` and `as_text` settle it.
A column that is half words or more is still text.
