# The console takes what the ledger knows

**The problem.** A console must show every gateway's visits, a map of billions of rows and a thousand nodes, and must
not be a load. Gateways do not know one another: `metrics` and `queries` are gathered by the client, which has the list.
`health` asks every node to check its list of segments, and needs the admin right.

**Visits.** Three ways were weighed, and one was built.

- Asking the other gateways needs their addresses and a credential for the purpose, and a dead rack would take its
  gateway's visits with it.
- A wait inside the commit's entry costs no entry more, but ends before the commit, and before a relayed visit's match.
- Built: applying a commit notes the batch in the ledger's state, and each gateway reports the waits that it has seen
  in one entry every two seconds, if there are any. On the visit's path that is a push to a list, and an insertion
  into a map on each follower. A gateway that dies loses two seconds of waits, and no visit.

A gateway's own time would have misled, for on the direct route it sees only the commit: 5 ms of one visit's 42. So the
sender says how long it has been at it. On a night of 1,000 visits on 15 local nodes the console gave a p99 of 29.4 ms,
and `bench`, which starts at the scheduled time and stops at the sender, 31.7 ms.

**The map.** Cells follow one another over the sphere, so a list of their orders says which they are. On a store with
87,939 cells and 10 million rows, on a busy machine:

| | time | size |
|---|---|---|
| the summary | 60 to 94 ms to make, and 5 ms when shared | |
| rows by cell, from the ledger | 26 to 118 ms | 671 kB |
| rows counted by `GROUP BY healpix(8, ...)` | 1.1 to 1.7 s | 480 kB |
| painting, in Chromium with no GPU | 180 to 240 ms | |

The ledger alone would draw a catalog of 100,000 rows as twelve faces, so small catalogs are counted. The page paints
each pixel by looking up its key, so it draws no polygons and has no seams. It has not been tried on a real cluster of
1,000 nodes: that layout was looked at with made-up figures.

**The histogram** is summed on the gateway as the pairs pass. SQL would sum it on the nodes, but has no `nearest` or
`mutual`, and counts a self-match otherwise.

**Wrong guesses.** The test of unreachable sky took 4,000 rows to make cells of order 1, and sampled one place in each.
They were of order 2. It now samples all 192, off their diagonals, for those at RA 0 lie on the map's rim.
Visits of 2,000 rows about seven places never took the direct route
in 15 s of trying, which the test of waits needs; it now sends 15,000 over the whole sky. The first screenshots cut off
keys and nodes' names at their ends, which is where they differ, and had pale edges on pale cells.
