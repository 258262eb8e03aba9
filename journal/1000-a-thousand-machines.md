# The tenfold night and ten cameras on a thousand machines

## The questions, written before the run

One machine runs 1,000 nodes, but gives each a thirtieth of a core and a free network. It cannot answer these:

1. Do about 850 nodes and 100 gateways form a cluster, and come back together after a loss of power to all, with nothing lost?
2. Does the tenfold night keep a p99 of 500 ms, when each visit waits for the slowest of its machines and every gateway follows every commit?
3. Do ten cameras get 12,000 batches a second through one ledger? If not, is it the leader's core, the members' links or the gateways that fill?
4. What does it cost when a rack of about a hundred machines, with the leader, falls silent at the peak?

The targets are defined on 1,000 machines, so no smaller cluster answers them. The same scripts are first played on sixteen.

**The predictions.** The cluster is healthy within a minute. The night's p99 is 1 to 3 s, mostly because these machines delay the first packet to a peer that they have not spoken to for half a minute.
The cameras get 6,000 to 8,000 a second through, and the leader's machine is what fills, for it was 78% busy at 5,000.
