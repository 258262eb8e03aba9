# The camera at its full rate, and what binds beyond it

## The problem

[Groups](0120-groups-of-small-batches.md) had only run on starved cores, where they had one to five batches each. The target is 1,200 batches a second,
with a p99 of 500 ms to the slowest detector and at most 4 ms of processor time for a batch. [The old design](0065-the-loads-of-real-pipelines.md) got 500 to 570 a second through, at about 40 ms each.

## What we tried

1. **Waiting for a crowd.** A gateway remembers for 2 s the most batches of a catalog that it has had at once. The first batch of a group waits until as many have come, or for 1 ms for each.
   A sender who is alone therefore never waits. A fixed delay would have slowed every such sender.
2. **Choosing the gateway by position.** A sender hashes the order-5 cell of its first row with each gateway's address, and tries the lowest first.
   A group then covers a patch and not a whole field, so it needs fewer nodes, and fewer queries read it.
3. **Keeping a group's rows until its flush,** up to 64 MiB, which saves one of a row's seven journeys.

## What each gained

Each line is one run of `skyweave bench camera --local-nodes 10 --ids-only --seconds 16 --timeout 8 --seed 1`, on a quiet machine of 32 cores (AMD EPYC), with TLS, from a cold start.
One build had a switch for each change, and waited for crowds of up to 64. The costs are for each batch, and include the 100 light curves and 10 queries a second. No answer was wrong.
**Single runs cannot show a difference of a few tenths of a millisecond.**

| | p50 and p99 of a visit, ms | batches in a group | ms in nodes, gateways, all servers | calls and syncs on nodes |
|---|--:|--:|--:|--:|
| none of the three | 71, 202 | 17 | 3.49, 3.27, 7.04 | 0.60, 0.39 |
| only waiting for a crowd | 95, 391 | 32 | 3.02, 3.15, 6.40 | 0.43, 0.22 |
| only choosing by position | 77, 169 | 22 | 2.79, 2.92, 5.96 | 0.51, 0.30 |
| all three, as the machine's first run, under `perf` | 120, **1,378** | 27 | 3.37, 3.37, 7.00 | 0.46, 0.25 |
| all three, without huge pages | 112, 190 | 33 | 2.57, 2.94, 5.73 | 0.39, 0.21 |
| all three, with patches of order 3 | 121, 867 | 46 | 2.55, 2.88, 5.67 | 0.35, 0.16 |
| all three, with light curves but no other queries | 116, 245 | 33 | 2.51, 3.00, 5.74 | 0.35, 0.21 |
| all three, with no readers, under `perf` | 116, 241 | 32 | 1.90, 2.82, 4.88 | 0.25, 0.22 |

- The slow run's long waits were all in its first four seconds. Clearing pages was at the top of its profile, so we blame huge pages on memory that the machine had never touched. We did not prove that.
- A patch of order 3 sends a whole visit to one gateway, where one user has only 128 places. Calls to gateways rose from 1.5 to 1.85 for each batch, and the p99 was far worse.
- Waiting for crowds of 64 cost 25 to 35 ms at the median, and saved 0.2 to 0.6 ms. So the limit is now 32.
- Keeping rows was not measured alone. The rows of a group of one batch are not kept.
- Every run skipped the conversion of columns that already have the catalog's type, and paused a small batch after two refusals. Neither was measured alone.
  Before that pause, a starved gateway got 15 to 17 calls for each batch that it answered, because a refused sender tried all five gateways and pinged each.

## What we guessed wrong

We took the small groups for the main fault. They came from the starved machine: on a quiet one, groups had 17 batches with no change at all, and the rate and the wait were met.
Twice as many in a group save only a tenth of the cost, because most of it is no longer the group's.

## Where the time goes

The target of 4 ms is missed. A gateway's profile is flat. At 300 batches a second with no readers, HTTP/2 and its sockets took 16% of it, decoding messages 10%, packing them 9%,
and checking and sorting rows 8%. `Intake::new`, the fingerprint and the receipt's plans took 2% each. Much of that is allocation for each of 110 columns, in every layer.
In the nodes, the leading functions all compress or checksum merged segments. Each of three replicas does that, and this load's values are random, so it gains little. The readers add about 0.9 ms.

## Beyond 1,200

At 3,000 a second, 2,419 were answered, the median wait was 1.5 s, and 247 calls timed out. Nodes fetched 789 rows for each batch, against about 200 at 1,200 a second.
A node fetches the whole of a log segment for each set of columns that a query wants, and writes it to a file if it has over 1 MiB. So reading the tail gets dearer just when the cluster is behind.
The sorted runs that [we left out](0121-reading-and-flushing-the-tail.md) would end that. At 5,000 a second, the benchmark's own process aborted.

On eight shared cores, we sent 9,000 narrow batches a second for 8 s. No answer was wrong, and no server had over 160 MiB of its own when it was sampled. But only 1,072 a second were answered,
and the others timed out, 6,093 of them with an unknown outcome. The senders were starved too, and handed most batches over with almost no time left. So **that an overload gives only explicit refusals has not been shown.**

Nothing warned of such an overload, because the tail's limits are far away when the gateways are already full. `health` and the metrics now count the small batches of the last minute that took over a second.
The ledger had those waits already, so any gateway can answer for all.

## With a rack lost

On the same eight cores, with the data in memory, we played 300 batches a second with full receipts for 30 s, at `--scale 0.1`. After 5 s we killed the rack of the ledger's leader.
No batch failed and no answer was wrong. The slowest visits of the four quarters took 1,070, 177, 407 and 343 ms. We did not count the segments that waited to be merged.

## Not measured

The build that has all these changes has not run on a quiet machine. Nor have the four-minute run, full receipts at 1,200 a second, or any rate between 1,200 and 3,000.
