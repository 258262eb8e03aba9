# The leader has an allowance

## The problem

The answer to a proposal brings back the entries that its gateway lacks, which saves a round trip. But if G gateways commit in turn, each lacks about G entries, and so the leader sent most of the log to each of them.
With 50 gateways, about 160 visits to the bulge in a second would fill a small machine's link. Adding gateways lowered the cluster's limit.

## The options

| | |
|---|---|
| An answer never brings entries | Every commit of every cluster would take three more round trips, to read from another member. Not built |
| Send all commits through five gateways | It costs no round trip, but senders would have to agree on the five and fail over between them, and it does nothing for groups. Not built |
| **The leader sends six times what is appended, and 4 MiB a second besides** | chosen |

Beyond its allowance the leader leaves the entries out, of polls and pins too. The gateway then reads them from another member, and moves its own reads away from the leader.
Six gateways or fewer never run short, nor do more under a light load, so those keep their single round trip.

In a test with real members on a simulated clock, gateways commit entries of 11 kB in turn, at 1,000 a second. The leader sends 55 kB for each entry to 5 gateways, and **73 kB to 50.** Those 50 need 550 kB in all.

## What failed

We first had the gateway read with a poll, which needs no word from the leader, since the entries are known to be committed. The test then showed 254 kB. The leader does not send a message only to say that an entry is committed,
so the member learnt of it with the next heartbeat, and each commit waited for that. The waits earned the leader its allowance. A poll could also be answered by a member that had yet to hear of a checkpoint. So the gateway uses an ordinary read.

## The price

A commit whose entries are left out takes three more round trips: to the member, from there to the leader, and from the leader to a quorum. Reads that overlap share the last two. We have not timed that on real machines.
The other four members now send a quarter each of what the gateways need, so with enough gateways their links are the limit.
