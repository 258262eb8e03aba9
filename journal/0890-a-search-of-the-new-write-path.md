# A search of the new write path

A reviewer who had not written it searched the change from `b7283d98` to `ded1b13a` for lost data, wrong answers and leaks.

## How

The code of receipts, the head start, the tail, remembered headings, the flush, the chain, admission, tokens and the census was read first. That found no wrong answer.

The main tool was then a comparison with the release. Ten to 24 senders wrote at once to real clusters of three gateways, in six catalogs, at the poles, the seam and the corners of cells.
They mixed every `find` and `keep`, radii on both sides of the margin, conditions on rows and on pairs, motions with outliers, `sigma`, priors, objects, `evolve`, `replaces` and repeated keys.
Beside them came retractions, drops and re-creations, and in some runs loads and expiry. The record was replayed in order of version, one call at a time, in an embedded store of `1bbd0934`.
Every table of every receipt, every object and the final catalogs had to be equal.

| run | tables compared | differences |
|---|--:|---|
| small batches, two runs | 4,798 | none |
| with expiry | 4,204 | none |
| an embedded store | 2,848 | none |
| with visits that go straight to the nodes | 3,868 | none |
| nodes and gateways killed and paused, three runs | 13,096 | only probabilities with a measured density, which this release changes on purpose. One of the two such runs was replayed on the new build too, and had none |
| the same with a wiped disk and the new merging, replayed on the new build | 4,774 | none, but three repeats' objects were asked for after a drop, and were `NotFound` |
| the release's cluster, killed with a full tail and started by the new build | 4,521 | the first find below |
| after both fixes, replayed on the new build: visits with expiry, faults, and the release's cluster | 7,650 | one such probability, in a receipt that the release had given |
| the release's embedded store | 4,648 | none |
| the release's back-up, restored | 2,435 | none. Objects were left out, for their ids leap |

Other checks, each of which found nothing:

- 31 types of column, with NaNs, slices and values beneath nulls, went through groups, receipts from the tail and the flush. No flush was unsound.
- Two users shared groups for 8,600 batches, each matching a private table under the same name, while one table was shared, unshared, dropped and made again.
- The census now rests on `imbl`'s comparison of two maps, and a difference that it missed would be missed by both ends alike. It was right in 24,000 random cases.

## A repeat that was stored again

One run had three versions that no receipt named. Each was a key that had been sent twice, just before a drop.

The second call was acknowledged as a repeat, and its pairs were slow, so it sent a scout. The ledger has no record of a call that commits nothing, so after the drop the scout was told to take a later version.
It stored the rows in a new catalog of that name. The first attempt then ended, and the caller got the old receipt. The release does this too, and a slow match shows it every time.

The missing rule is that **a call which has been acknowledged never takes a later version.** It now waits briefly for its other attempts, and otherwise gives its receipt with the tables unread.
Recording repeats in the ledger would also do, but would cost each of them an entry.

## A revoked token at a gateway that has just started

Such a gateway knows of no revocation until it has read the ledger, and only some calls checked the token again. With a gateway restarted under a stream of requests, a revoked token got `/metrics` and the empty list of jobs.
The overview, `recipient`, `space` and `health` had the same gap, and those show names, columns and keys. They now check after they have read the ledger.
The metrics are left so, because a gateway that cannot reach the ledger must still show them.

An answer that is already being read goes on after its token is revoked. The manual promises only to refuse the next call.

## The probe of purged bytes

[The new probe](0801-a-test-that-could-not-see-its-secret.md) is stricter than the old. The whole note was seen in the three first files and in the three merged ones, and it stayed there after a retraction that had not expired.
The wait for a merged copy implies the assertion that it replaced. Its rows come from a fixed seed, and it waits only for states that last. The three tests passed ten times out of ten on a full machine.

## Not covered

- Clusters of more than seven nodes, and so pods, and tails that are too long for a gateway's memory.
- Rotating secrets, which was only read, and faults of the ledger's members or of disks.
- A drain. Only four runs had the new merging and census.
- Files, SQL and the web, beyond their check of tokens.
