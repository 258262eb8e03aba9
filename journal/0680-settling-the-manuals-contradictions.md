# Settling the manual's contradictions

## The problem

Someone who listed the promises of `5727d02d` found 20 places where two documents disagreed. We held each against the code. In none was the stronger statement one that the code could keep and did not.

| | subject | what is true | what changed |
|--:|---|---|---|
| 1 | a lost quorum | Once three members have stopped, the ledger waits for all five | The alarm's remedy in operations.md |
| 2 | three lost disks of the ledger | It can go on from two, if no node knows of an entry that is gone | operations.md |
| 3 | a member's bad disk | The member mends it or waits, and does not die | L9 is deleted |
| 4 | a replaced machine | An exact clone cannot be told from its replacement. Its disk [no longer completes a quorum](bugs/replaced_clone_completes_a_cold_quorum.md) | The code, and guarantees.md names the clone |
| 5 | rolling upgrades | They need one protocol and one format | P71's result says so. See [the softened promises](0681-the-promises-that-were-softened.md) |
| 6 | resending after an upgrade | A table that was misread has other rows now, and so is a `Conflict` | CHANGELOG.md |
| 7 | opening old data | It is converted as it opens. A site's own etcd needs a back-up | CHANGELOG.md |
| 8 | locality | Recent small batches move between nodes | The help of `--margin` |
| 9 | the camera | About 7% of its batches failed | L20 |
| 10 | the number of catalogs | About 30,000 | L28 |
| 11 | units in SQL | The sky's functions refuse a column in another unit | sql.md |
| 12 | unread pairs | A filter that fails is a third case | guarantees.md |
| 13 | partial groups | A grouping is never partial | `skyweave group` no longer offers the option, and says why |
| 14 | matching without a radius | `sigma` needs none | The help of `--radius` |
| 15 | what `verify` checks | Neither `--keep both` nor a match without a limit. It refuses both | Its help |
| 16 | the order in a self-match | A pair that passes a condition only one way round must come that way round, or it would not pass | Nothing. P4 is about a plain match |
| 17 | open bugs | L2 and L28 are bugs, and L54 [is fixed](bugs/lone_batch_waits_beside_busy_gateways.md) | known-issues.md has both |
| 18 | bad rows | `skip_invalid` leaves them out | comparison.md |
| 19 | hosts in certificates | Members need none | The help of `--host` |
| 20 | the address of a bucket | Both variables work, and AWS's own tools use `AWS_ENDPOINT_URL` | The help of `backup` |
