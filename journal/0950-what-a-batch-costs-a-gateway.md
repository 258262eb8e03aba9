# What a batch costs a gateway, and why no lasting stream

## The problem

Gateways are what fills under a camera. The aim is 0.6 ms of a gateway's time for a batch, where it took 1.4 on a quiet machine and 3.0 on real machines of one core.
This entry is about what is paid for each batch and each call. **The changes here took about a fifth off, and do not reach the aim.**

## How it was measured

`skyweave bench camera --local-nodes 5 --pin --scale 0.05` played 250 to 400 batches a second without readers, with TLS, and with the five gateways kept to two cores.
The builds were those of `make quick` at `opt-level` 2. The machine's load average was 45 to 140 on 32 cores, and one build's cost varied by a factor of two from run to run.
So two builds were played at the same time, on the same cores unless the table says otherwise. Every answer was checked. The machine cannot count instructions.

This is where a gateway's time went before, in 7,095 samples. Groups had 15 batches, and a batch cost 2.3 ms.

| for each batch | share |
|---|--:|
| decoding, checking, hashing, measuring and freeing its 110 columns | 11% |
| HTTP/2, TLS and the socket, both ways | 9% |
| gRPC's layers, the request's note, and encoding the receipt | 9% |
| admitting, fitting and acknowledging it | 8% |
| parking and waking threads | 5% |
| the token | 1.5% |

The rest is paid for each group or each entry of the ledger. **No function of ours had over 3%.** The largest was the allocator: a profile of real machines had 16% in allocating, and 7% in the one function that takes a block from a free list.
That is a wait for memory, and not work.

A trace showed that a batch was already about two reads, one write, and one look for the list of revoked users.

## What each change gained

| change | a gateway's ms for a batch, in pairs of runs |
|---|---|
| One thread for visits on one core, in place of two | 2.86 to 2.27, and 4.46 to 3.63, on neighbouring cores. Two runs in turn gave 1.99 and 2.09 |
| A thread reuses the small blocks that it has just freed | 2.67 to 2.42, 1.94 to 1.85, 2.13 to 2.02, and 2.41 to 1.98 |
| Exchanges without gRPC's layers; no copy of the ledger's state to ask it one thing; a run measured once; flags hashed many at a time | 2.10 to 1.99 together, in one pair of runs in turn. That is within the noise, and about what the profile had for them |
| **Everything in this entry,** on four new seeds | **1.93 to 1.43, 2.01 to 1.57, 2.66 to 2.25, and 2.16 to 1.68.** The senders' time fell by up to a fifth too |

In some rounds all the builds fell behind, with waits of seconds, and then the order was chance: two such pairs had the old build ahead, by 3.11 to 4.40 and 2.99 to 3.18. The last line's runs kept their data in memory, and all four are listed.

Two more changes concern packets, which loopback hardly charges for. Neither was timed alone.

- **A small request is one write.** HTTP/2's client gives a new stream no room for data until its headers have been written, so every call was two packets. The socket now gives the other tasks one turn before a short write. It holds nothing back, so nothing can be left unsent.
- **A shunned gateway is not pinged at every call.** On real machines in an overload, gateways had 1.07 pings for each batch. Each call pinged every gateway that its connection suspected, and those were the fullest. A shunning ends by itself, so only silent gateways need that.

### One thread

[An earlier entry](0830-what-a-small-batch-costs.md) kept the second thread, so that a ping is answered while the first is busy. But the thread that runs a long task is usually the one that was watching the sockets, so the other then sleeps on.
Each thread also has a heap of its own, and a block that the other frees comes back late and cold. Long work still has threads of its own, and queries still have two.

### The blocks

mimalloc hands out a page's whole free list before it reuses a block that has been freed. A thread for visits now keeps up to 32 KiB of each of 64 sizes, and takes the latest first. Keeping 256 KiB gave the same: 1.80 against 1.82.
What is kept counts as held in the server's budget.

## Python

A table of 55 rows and 110 columns took this many milliseconds to become ready for sending, as the least of five rounds.

| | pyarrow | pandas | a dict of arrays | astropy | astropy with units and descriptions |
|---|--:|--:|--:|--:|--:|
| before | 0.36 | 1.7 | 3.4 | 5.9 | 8.5 |
| after | 0.35 | 2.1, with no change to its path | 2.1 | 2.7 | 4.0 |

The worst gap was astropy's, which [the last look](0831-what-a-batch-costs-python.md) had not timed. A whole `submit` of a pyarrow table took 1.1 to 1.6 ms in the calling thread, and 2.1 to 2.9 in the process.
Of that, 7% was reading the table twice to find its size and its patch, and slicing every column three times in each reading. It is now read once, and not sliced.

## What was not built, or not kept

| | why not |
|---|---|
| A lasting stream from each sender, on which the token, the heading and the receipt's schemas go once | The token, HTTP/2's headers and both notes are about 5% of the profile, and a tenth of a batch's bytes. It would need its own windows, limits and check of revoked tokens |
| One connection for all of a process's senders | It would help the benchmark, whose 189 detectors stand for 189 programs, and no camera |
| Resuming TLS, or opening connections ahead | Handshakes were 7% of the gateways' first second. On 47 real machines the first four visits took 239, 355, 275 and 178 ms, and did not set the p99 |
| Huge pages for the whole heap | A gateway took 7 to 14% less in three pairs, and 39% more in a fourth. The p99 was worse in all four, and once 7 s. A virtual machine must first get each such page from its host |
| All of a gateway's computing on its thread for visits | It saved 1 to 12% in four pairs, but a large match would then hold up pings. Small work is kept there by its size |

## Wrong guesses

- That the first visits set the p99 on 47 machines, because the first quarter of the run did. The record showed [three slow seconds](0951-a-busy-gateway-gives-patches-away.md) well after the start.
- That HTTP/2 and TLS were a third of a gateway's time. That profile had three pings for each batch. Without them they are about a tenth.

## What is left

A visit of 40,000 rows was profiled and not changed. Its nodes spent 28% on encoding, writing and syncing, 12% on keys, 12% on merging and 7% on widening, in a build whose overflow checks slow such loops.
A light curve is two calls to a gateway, one to prepare it and one to read it.
