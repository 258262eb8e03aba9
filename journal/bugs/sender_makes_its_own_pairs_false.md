# A dishonest sender could make the pairs of its own batch false

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was a stated limit, and had no script. On the direct route the sender cuts its own visit, and nobody else sees it whole. So it could leave out a margin row, send one twice or alter it,
or declare a false fingerprint, and matches with that batch then lost or repeated pairs.

**The cause.** A node checked that a segment's home rows were in its cell. Nothing checked that the margins of one segment were the home rows of the others.

**The fix.** Each node adds a keyed hash for every margin copy that its home rows call for, and subtracts one for every margin row that it was given. The vouchers carry the sums, and the gateway commits
only if they cancel and the fingerprint is the declared one. See `crates/batch/src/audit.rs`.

**The test** is `a_visit_is_refused_if_its_margins_its_places_or_its_fingerprint_are_false`.

**The cost.** The first node of each order hashes its rows once more, while it stores them. Briefs list their cells, and vouchers are some 40 bytes longer.

**Independent check.** The test failed with the gateway's check taken out. Reading showed that an honest visit always balances, however coarse its chart, and found no way to make two lies about ids or positions cancel.
The items of a list were hashed without the key, though, so a sender could give a margin copy of its own row another value in such a column. They take the key now.
`lists_that_are_hashed_alike_without_the_key_cannot_stand_for_each_other_in_a_margin` shows two lists that pass for each other under the old numbering of items, and not under the new.
