# Tombstones kept the positions of rows that had expired

**Found by** an independent tester.

**How it showed.** After random withdrawals and upserts, an expiry of everything and three openings, nine stores of twelve still had some withdrawn positions in their packs.

**Cause.** The plan that rewrote the rows also merged their tombstones, into the same pack. The ledger gave those up at once. But the pack was newer than the expiry and mostly live, so no sweep rewrote it.

**Fix.** A segment of tombstones that have all expired is not rewritten. It is about to go anyway.

**Test.** `test_no_position_of_a_withdrawn_row_stays_in_its_tombstone` failed without the fix.

**Cost.** None. A tombstone that was merged with later ones stays until those have expired too, and known-issues.md says so.
