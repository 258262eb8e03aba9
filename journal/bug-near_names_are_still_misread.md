# Five rare layouts of names and headers are misread

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-parts_under_other_names_are_misread.md), and the release has it too.

**How it shows.** Five rare layouts are misread. `ra,ra_mm,ra_ss` is stored as whole degrees, and `rad_target_ra` is taken for degrees. Under numbered comments, the name `+20 307` shifts the position. A `candidate` that is two structures deep loses to `gaia_ra`. Under `# star kind`, a first row `Vega,A` above `HD1,B` becomes the header.

**Cause.** The names of parts in `crates/batch/src/labels.rs` lack `mm`. The others are limits of the rules for [radians](bug-named_radians_are_taken_for_degrees.md), [names with spaces](bug-names_with_spaces_shift_the_position.md), [alerts](bug-alert_is_matched_at_its_neighbour.md) and [headers](bug-first_row_of_words_becomes_the_header.md).

**Test.** [`near_names_are_still_misread.py`](../tests/known_issues/near_names_are_still_misread.py), which is expected to fail.
