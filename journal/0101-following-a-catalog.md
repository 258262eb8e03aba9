# Following a catalog

A second team could not consume a night, and an operator could not find a key: nothing listed a catalog's batches, and a key led only to a receipt.
`follow` must give every batch and retraction once and in order, whatever becomes of the gateways.

## Who keeps the place

| option | verdict |
|---|---|
| A stream from one gateway | Its client needs a cursor anyway, to go on elsewhere. A stream adds a slow reader to bound and a token to check again. Not built |
| Consumer groups in the ledger | Each step of each consumer would be an entry, and a consumer's place would not commit together with its own result. Not built |
| **A cursor in the client, over one paged call that may wait** | The call does no harm twice, so the failover of every other read serves it unchanged |

`batches` is the same call without the wait: the client folds the retractions into their batches.

## What a poll costs

The ledger has batches by key, so reading them by version meant going through all of them. Each catalog now has an index by version, which is not stored and is made again on reading.
`Catalog::events_after` is its only reader, so that the keys can later move to files. A poll that returns one batch took 0.12 ms of processor time among 100 batches, and 0.09 ms among 20,000
(embedded, a development build, 1,000 polls each). Listing all 20,000 took 48 ms. The index counts for 80 bytes and a second copy of the key in the limit on records, which by that arithmetic falls from over two million batches to over a million and a half.

A gateway reads the ledger twice a second by itself, which would make a follower up to half a second late. So while any call waits, the gateway reads it every 100 ms, once for all of them.
On a local cluster of five nodes, 100 batches reached a follower 50 ms after their receipts at the median, and 108 ms at worst. The price is ten reads of the ledger a second on each gateway that has followers.
Once the log can tell a gateway of new entries, `read_history` should wait on that and the timer can go.

## The corners

- **A drop ends a follower**, with `NotFound`, after all that came before it. Going on silently into the next catalog of that name would leave a mirror with rows that are gone, and with keys that are used twice.
  Reporting a drop as a retraction of every batch would keep a mirror right, but that is one version of millions of events, and a page may not split a version.
- **Expiry.** The first plan was to check every poll's version against the horizon. That refuses a follower that has missed nothing, and could never page through the old part of a catalog.
  Keys last as long as their catalog, so the cursor names the catalog by its creation, and goes on for as long as that is kept. A bare `since` must not have expired, for a whole catalog may have come, gone and been forgotten after it.
- **A restore** starts the versions again. The cursor carries the store's name and the digest of its version, as a result does.
- **Resuming.** A version may hold several changes, so each says whether it ends its version. A follower that saved the version of the first would lose the others.
- **Timeouts.** A connection's default timeout would have ended every follower at dawn. It limits only an outage. A timeout that is given to `follow` limits the wait for a change.
- **`search(batch=)`** reads at the batch's own version, as `match(batch=)` does, so that a consumer who is behind can still read a batch that has been retracted since. That alone would make a reference catalog
  unreadable by its key after 30 days, so an expired batch is read at the last version that has it. It has lost its footprint by then, and all its catalog's segments are looked through.

## How it is checked

A quarter of the simulation's seeds have followers, with pages of 1, 2, 5 or 1,000 events. The other seeds make no new calls. The checker takes what is owed from the differences between the true versions, not from the index.
A planted bug, in which a short page claims to reach the latest version, broke 32 of 40 seeds. Without it, all 3,360 seeds of the suite pass. `tests/cluster/test_following.py` pauses and kills each gateway, and then all of them, under two senders and two followers.
