# Back-ups

A back-up must be one consistent version, taken while batches come and the steward rewrites segments,
and must go into a cluster of another size.

## What is copied

Exporting each catalog's rows would lose keys, fingerprints, retractions, old snapshots and each row's
place in its batch. So a back-up is physical: the ledger's catalogs, and the segments as they are. No
other kind was built. A segment does not depend on its nodes, and the tiling only ever refines, so any
cluster can take them. They get new names there, so that a failed attempt is discarded as a batch's is.

## Who touches the files

The first design had the gateway write them. Then a folder is on whichever gateway answers, every gateway
needs the bucket's keys, and an admin's token writes any path there. So the command does it. The gateway
sends the contents, the command answers with the segments that it lacks, and the lease lasts as long as
that one call. Either way all rows pass through one machine.

A segment's checksum is in its file's name and not only in the manifest, so a back-up that was killed
before its manifest can be resumed, and no file is trusted unread. The price is that each back-up reads
back all that it shares with the last. Nothing is deleted, for deleting is safe only if no other back-up
or restore is using the place, and we have no lock on a bucket.

## The manifest is JSON

The ledger's own encoding has no field names, and its refusal of an older format says "back it up and
restore it", so a back-up must not use it. `serde_json` is built with `float_roundtrip`, because a
receipt's radius must come back to the last bit. A small back-up is kept with the tests. It failed
within minutes, when an unrelated change gave cells another form in JSON. No release had written one, so
it was made again; from now on that would be a new format.

## Figures

One shared machine of 32 cores, with a load average over 200, and rows of 40 bytes. Single runs. The
files were synced, but read from the page cache, so real disks and links will set the pace.

| | rows | time |
|---|--:|--:|
| embedded store to a folder (800 MB) | 20M | 0.6 s |
| the same again, with nothing new | 20M | 0.1 s |
| folder to an embedded store | 20M | 0.4 s |
| 5 nodes to a folder | 10M | 0.45 s |
| folder to 12 nodes | 10M | 1.1 s, with the gateway's peak at 520 MiB |

Twelve nodes want smaller cells than five. I first staged a segment whose cell had split on the nodes of
its first child, and guessed that this would be about even. It was not: nodes had from 0.4M to 7.3M rows,
probably because equal cells are dealt out in turn. Staged as stand-ins are, by a hash, 5M rows gave from
0.9M to 1.7M. Both times the steward had the nodes within 1% of each other in under 5 s. Until the
replaced copies are collected, the disks held 2.7 times as much. Dividing in the gateway would avoid
that, and was not tried: it would turn each small segment into many, where the steward merges as it goes.

## What the tests caught

With the lease, both checksums, the finer tiling, the horizon and the ledger's check for emptiness all
taken out at once, 8 of 17 tests failed. Two tests were wrong at first. They asked a cluster for an old
version just after an `expire` or a `drop`, and a gateway answers those from a state up to a second or so
old. Now they compare with an embedded store that lived the same history.
