# The promises that were softened

## The problem

Between `5aa71dc` and `5727d02d`, 18 promises were dropped, reworded or given an exception. For each we asked whether the old words could be kept.

## Restored

| promise | how |
|---|---|
| P112, a member keeps its old data until it has a copy | [The old log stays until the new one is whole](bugs/returning_member_deletes_its_log_before_it_has_a_copy.md). It makes way sooner only on a disk with no room for both, and then only once the new one is whole in memory |
| P148, a lone batch waits for no others | [It no longer does](bugs/lone_batch_waits_beside_busy_gateways.md) |
| P169, a batch's receipt is at its epoch | It had been restored before the release |
| The targets behind P64 | performance.md has them again, as not measured on this build. The one for a killed rack is covered by the stricter one for a silent rack |

## They cannot be kept

| promise | why |
|---|---|
| P140, a replaced machine cannot vote | A clone that shares its replacement's id, name, address and folder is the same bytes as that replacement with an old disk, which must be let in. What could be lost by it [has been mended](bugs/replaced_clone_completes_a_cold_quorum.md) |
| P65, healing needs no person | A cold start cannot know whether the absent member has the last copy of an entry. To go on by default would risk acknowledged batches. `--presume-lost-after` lets a site choose that risk |
| P71, an upgrade goes a rack at a time | Gateways judge every entry for themselves, so two that judge by different rules would disagree on what is stored. [Format 12](0521-format-12.md) changes those rules. To mix builds, the new one would have to keep the old rules, leaks and all, until the last old gateway was known to be gone, and no release records its gateways' builds. Restarts, and upgrades within one format, do go a rack at a time |
| P59, ingest goes on | A sender who makes segments faster than they can be merged must be slowed, or [the gateways fill](bugs/scattered_batches_fill_memory.md) and everyone stops |
| P57, a write is tried until its timeout | After a drop, P35 makes every further attempt void. Waiting would only delay the error |
| P30 and P145, a resend gets its receipt | A table that was misread now has other rows. A receipt would say that the right rows are stored, when the wrong ones are |
| P32, a resend gets matches with other catalogs | They are given at the batch's version, at which a later catalog does not exist. An empty table would read as "no counterparts" |

## Users gained

| promise | what for |
|---|---|
| P12, no rows move within the margin | A camera sends 1,200 small batches a second. Cutting each into cells with margins [left millions of segments](0053-millions-of-small-segments.md), so they wait in a log for some seconds, and [only the rows near a batch move](0400-only-the-rows-near-a-batch-move.md). Large batches and flushed rows keep the promise |
| P23 and P66, the scrub's speed | [Visits' waits](0221-why-the-camera-decayed.md). Every read still checks its bytes, so no answer depends on the scrub. Rot that nobody reads is found later in a night, and as soon as before by day |
| P100, other columns are refused | They still are unless the sender asks. The three changes that need no asking lose no value |
| P97, text in FITS | Other readers garble what is not ASCII, so the error replaces a silently wrong value |
| One member is believed, and not two | Checksums find a damaged entry on one member, so a gateway that reaches only one can go on. Members that lie are not among the promised faults |
| A site's own etcd | Our rules for old and empty disks cannot be enforced on it, so it could lose acknowledged batches |
| The README's figures | The smaller claim is what was measured on today's design |
