# A join on distance was refused as too much for a single row when one row had many partners

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `join_with_many_partners_refused`.

**Cause.** A piece of which a statement made too much was halved by its left rows only.

**Fix.** Once one left row remains, its right rows are halved (`query/answer/mod.rs`).

**Test.** `test_one_row_may_have_more_partners_than_fit_in_a_piece`.

**Cost.** None.

**Independent check.** The script passes, with the right numbers of rows. The division was read for lost or repeated
pairs, and none was found: only `find="all"` is divided by its right rows, and never the unit that finds the rows
without a partner.
