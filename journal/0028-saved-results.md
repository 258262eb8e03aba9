# Saved results

## The problem

Optical with infrared over the whole sky is some 500 million pairs, or 12 GB. It must be stored as durably
as a batch, appear at once, and take seconds. Through one gateway, at 50 MB/s and three copies, that would
be a quarter of an hour.

## What a saved result is

| option | |
|---|---|
| a new kind of thing in the ledger | Repair, draining, collection, back-ups, drops and versions would each need a second case |
| a true catalog, with its left rows' positions | 56 bytes a pair instead of 24, and an aggregate has no positions |
| **a catalog of one batch whose layout has no roles** | All of the above work as they are. Merging and splitting skip it |

Its segments still need nodes. Each is filed under a point, a cell of order 29, and so belongs to whichever
nodes have that point's cell, through every split and move.

The layout says so by giving one column number for all three roles. A field of its own would be plainer,
but would change the encoding of every ledger and every back-up. My first form of that test, "the id is past
the last column", took a test's catalog of no columns for a saved result.

## How its copies are made

The node that computes a piece stores it, and two others pull it, as they would for a repair. Nodes still
take writes only from gateways. The choice of takers, stand-ins included, is the code that stages a batch.
A piece comes from many cells, so it is filed in the one whose other nodes have copied least so far.

All of that is one attempt in the race for a request. If the maker dies before its piece is safe, the units
are simply answered again elsewhere, under a new segment number. Pieces under 64 KiB go to the gateway,
which gathers them, and so do the rows of a statement that the gateway finishes.

Two copies cross the network: a test holds the traffic between 2 and 2.5 times the table's size.

**Not built: each replica computes the piece for itself.** Nothing would cross the network. On one machine a
node spends 0.20 s computing its share and 0.38 s more storing and copying it, so computing it three times
would cost about the same there, and less where the network is paid for with the core. But then no work could
move from a slow node, and the three would have to agree on every row. This is a reckoning, not a measurement.

On twenty real one-core nodes, with as many rows each as at full size, saving took 1.5 to 1.9 s.

## When the gateway dies

The attempt is garbage, and the client begins again elsewhere. Resuming would need the ledger to know of
every piece, for a job of a few seconds. The key is made with the `Result`, so saving that again finds the
first commit if there was one.

A timeout is `OutcomeUnknown` even early on. An ingest knows better, because it holds back the end of its
rows, and a save has no rows to hold back.

## What the tests found

An ingest that named a saved result in `match` was committed, and only then found that it could have no
receipt. It is refused at admission now, and again in the ledger.

Saving a result a second time, with a timeout that passed before anything was sent, said `Unavailable`. That
was true of the call, but it is promised to mean that the table is not there. The `Result` now remembers
its earlier calls, and says `OutcomeUnknown`. The audit saw this only on a machine that was badly overloaded.

A saved segment is never divided. One of 70,000 rows, in a store of 280,000, kept fifteen nodes from being even
in a test of restoring, which now saves a smaller table. A segment is 16 MiB or so at most, which a real node
does not notice.
