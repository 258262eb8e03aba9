# Reading one old row took a node past 4 GiB

**Found by** an independent tester of sharing.

**How it showed.** A row had a list of 500,000 structs, which later gained cutouts. Any statement that touched the
column made 5.4 GB of nulls.

**Cause.** A query converted a whole column of a segment before it knew the size of the result, or which rows it wanted.
Even a slice of lists had all their items converted.

**Fix.** A query weighs the stored values, divides its work by that, and converts only the rows that it takes. A single
row that would grow by over 64 MiB is refused, with the remedy. See
[0530](../0530-old-rows-are-weighed-before-they-are-converted.md).

**Test.** In `tests/sharing/test_swollen_lists.py`,
`test_a_single_old_row_that_would_be_huge_is_refused_and_can_be_left_out`.
`test_only_the_old_rows_that_are_wanted_are_given_new_fields` passes on 5727d02d too, and pins that the new limit spares
ordinary rows.

**Cost.** Such a row can be read only without that column, or at an older version.

**Independent check.** An independent tester put the long list inside another list and inside a structure, made it a large list, and gave it arrays of a fixed size. A statement and a filter on each were refused with the remedy, and a receipt listed its table as unread. Each row could be read without that column, and no server passed 55 MiB.
