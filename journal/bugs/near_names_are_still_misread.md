# Five rare layouts of names and headers are misread

**Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](parts_under_other_names_are_misread.md), and the release has it too.

**How it showed.** Five rare layouts are misread. `ra,ra_mm,ra_ss` is stored as whole degrees, and `rad_target_ra` is taken for degrees. Under numbered comments, the name `+20 307` shifts the position. A `candidate` that is two structures deep loses to `gaia_ra`. Under `# star kind`, a first row `Vega,A` above `HD1,B` becomes the header.

**Cause.** Each was past the edge of an earlier rule: those for parts, [radians](named_radians_are_taken_for_degrees.md), [names with spaces](names_with_spaces_shift_the_position.md), [alerts](alert_is_matched_at_its_neighbour.md) and [headers](first_row_of_words_becomes_the_header.md).

**Fix.** All five are now refused.

- An RA of any type is only a part if minutes and seconds stand between it and its declination.
- Any word of a name may be its unit.
- A spare field under numbered comments is an array's only if the last column is one of SExtractor's arrays, and no column holds names.
- A detection at any depth leaves a doubt beside a pair such as `gaia_ra`.
- A word above names such as `HD1` no longer proves a header, if a comment has a word for each column. Only the words themselves tell `Vega,A` from `star,kind`, so usual headings are still believed.

**Test.** [`test_rare_layouts.py`](../../tests/files/test_rare_layouts.py).

**Cost.** A table that has no numbers and only unusual headings is refused under a title of as many words. An array of a name that SExtractor lacks needs a numbered comment for its last element.

**Independent check.** `ra,ra_mm,ra_ss` and `rad_target_ra` are refused and SExtractor's usual last arrays are still read, but a sound `tile,camera` table under `# observed tiles` is newly refused.
