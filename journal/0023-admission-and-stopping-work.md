# Admission, and stopping work

A gateway admitted any 256 queries, and kept up to 48 pieces of 16 MiB for each. Twenty slow readers
took one to 21 GiB, and another user's small match then waited up to 10.8 s. A reader who stalled kept
its lease for ever, and with it held up collection and draining.

## One rule for places, memory and disk

| option | why not |
|---|---|
| a fixed few queries for each user | One token often stands for a whole pipeline, which an idle gateway must serve |
| a few each, and half of the places to borrow | The first borrower keeps them all, and a second busy user stays at a few |
| **take more while you hold less than is free** | chosen |

Only the last was built. It is how network switches share their buffers. It needs no count of users and
no weights, and it nests: the gateway, the user, the query. The price is that a lone user gets half, so
the stocks are sized for that. And nothing is taken back: users who come one after another and never let
go get a half, a quarter, an eighth, until the idle limit ends their queries.

For memory that last case would starve small queries. So a job with no piece under way always gets one,
even past the limit. That is for each job and not each query, because one statement may read two streams,
and the one that it is not reading must not block the other.

A piece's size is not known when it is asked for. An estimate from its left rows can be wrong by any
factor in a crowd, so the first pieces reserve 16 MiB, and later ones follow what came, down to 4 MiB.

## Ending a query that nobody polls

The stream sits in a slot that a watchdog task can empty. A task that pumps replies into a channel
would do too, but adds a hop to each reply, and lets go of the lease before the reader has the last one.

A cancelled query needed an error of its own. Every `Unavailable` is tried again on the next gateway,
by our client and by its callers' loops.

I expected to have to mend the nodes, and did not. Thirty endless counts on four cores were ended by
their timeouts, with up to ten requests under way for each, at about 50 ms a unit. The nodes then used
0.54 s more, all within half a second: dropping the call to the worker drops what waits. After four rounds
of 16 uploads that timed out, moving 11 GB in all, the five nodes together held 1,241, 1,526, 1,391 and
1,089 MiB, from 841. So the workers' caches of plans do not keep the rows.

A paused client is noticed only by HTTP/2's pings, in up to 25 s, unless it gave a timeout.

## A test that could not fail

The test of twenty stalled readers passed with the limit on memory taken out. A crowd in one cell starts
as one unit and is divided only as it is read, so a reader who stops early has few pieces waiting. Each
now reads 200 replies first, and without the limit the gateway reaches 3,749 MiB.
