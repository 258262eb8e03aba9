# A sender could make the copies of a segment differ, so that other batches lost and repeated pairs for good

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `sender_corrupts_other_batches`, a sender with only the right to ingest had two of a cell's nodes passed over for stand-ins, and then gave
those two other rows for the same order. Repair took them for holders, each replica merged its own rows, and the merged copies differed.

**The cause.** An order fixed a segment's name but not its rows, and a node that had not yet seen the order took any. Merges compared only the numbers of rows.

**The fix.** A sender no longer has any say in names. The first node makes up a new staging for each delivery, stores the rows under it, passes it on with the
copies, and seals it into the voucher. Other rows for the same order get another name, which no commit has, and are swept. So one name means one set of rows, and the
locks and comparisons that used to guard against a second delivery are gone. Sealing a hash into the order would have done the same, but the sender would have had to build and hash
every segment before it could ask for a route.

Replicas also compare a checksum of what they have merged, and a merge is not used if they differ.

**Tests.** `a_node_that_was_passed_over_cannot_be_given_other_rows_under_the_same_name` is the script's attack.
`no_delivery_changes_the_rows_of_an_earlier_one_whatever_name_its_sender_asks_for` and `rows_that_race_to_different_stops_never_share_a_name` replace two tests
which expected a second delivery to be refused. `replicas_that_made_as_many_rows_but_not_the_same_replace_nothing` covers merges.

**The cost.** A delivery, a voucher and a node's report of a merge each have a new field. A merge hashes every value that it writes. Each order of a visit now has a staging of
its own, so until they are merged, repair writes a file for each order where it wrote one for each visit. Copies that an attack on an older release has left different
are not mended: their cell is no longer merged, and the steward's log says that its segments do not tally.

**Independent check.** The script speaks the protocol by hand, and with the new fields it could no longer get a route. A copy was adapted: it names the cluster, declares the true fingerprint,
asks for its second rows to be stored under the vouched name, and gives up unless a visit is committed. That copy broke 5aa71dc in two runs of two. On the new code it passed ten runs of ten, each with six visits committed and twelve second deliveries taken.
With deliveries stored under the order's name again, all three tests of names failed, and without checksums so did the test of merges.
