# What a small batch costs a gateway

## The problem

A camera's batch cost the gateways [3.8 ms on a quiet machine](0123-the-loads-at-full-length.md), where the aim is 1.5. On one-core machines, five gateways were full at 600 batches a second.
There a batch of 22 kB moved 108 kB through its gateway, and each byte and message cost about as much again outside the process.

## The floor

This is arithmetic. A batch must come in once and go out once, and its receipt adds about 6 kB each way, which makes 56 kB.

| | microseconds |
|---|--:|
| copying that through sockets at 2 GB/s, with four system calls | 40 |
| encrypting or decrypting it at 3 GB/s | 20 |
| the fingerprint: two hashes for each of 6,000 values | 20 |
| putting those values in order, and packing them | 20 |
| applying the commit in each of five gateways | 50 |
| all | 150 |

On a one-core machine whose link carries 60 MB/s, the 56 kB take 0.9 ms. So there the bytes bind, at about 1,000 batches a second for each gateway.

## Where the time went

This is a profile of five gateways, with full receipts and the readers. No single step stood out.

| | share |
|---|--:|
| HTTP/2, TLS and sockets | 19% |
| packing messages. A row was packed six times: for three holders of its log segment, and for three of its cell | 12% |
| page faults, which are spread among the other lines | 10% |
| opening messages, with their schemas | 9% |
| checking and sorting each batch, and then its group and its flush | 7% |
| measuring arrays, for which Arrow copies each one's description | 2% |
| reading the list of revoked users, four times for each call | 2% |

## What we changed

1. **Plain columns travel without Arrow's headers.** A batch carried its schema twice, at 50 bytes a column, and as much again in the header of its rows. Schemas now take 10 to 15 bytes a column, and each distinct one is decoded once.
2. **A log segment leaves the gateway once.** Its first holder passes the packed bytes on, under a seal, as on the direct route. Any failure or delay falls back on the old way under a new name, so the short cut needs no stand-ins of its own.
   We did not build the alternative, in which the other holders fetch from the first. It keeps three calls at the gateway, and puts two syncs in turn.
3. **A batch of up to 128 KiB is sorted on the thread that received it.**
4. **A receipt waits up to 100 ms for its first pairs,** so that a small one leaves in one piece.
5. **A gateway is pinged after 300 ms of silence, not 100,** if the call is a small batch. Each detector has its own connection, so a visit that took over 100 ms brought 189 pings, and at first as many handshakes. The price is that such a batch leaves a silent gateway after 600 ms, not 400.
6. **Patches are dealt out by a lattice.** A hash gave one gateway several patches of a visit. With eight gateways or more, patches are also half as wide.

## What that gained

Each line is one run of 14 s at 400 batches a second, with full receipts and no readers, on five nodes and five gateways with TLS. The gateways still flushed in all of them. No answer was wrong.
**The machine's load average was 120 to 200, which inflates processor times and makes waits meaningless.** The counts can be trusted.

| | ms in gateways | kB between a sender and its gateway | calls to gateways | batches in a group |
|---|--:|--:|--:|--:|
| before | 5.49 | 45.4 | 1.65 | 6.5 |
| with 1 to 5 | 4.17 | 28.2 | 1.17 | 6.3 |
| with 6 too, on a later base | 3.65 | 28.2 | 1.12 | 8.6 |
| the same with object ids, whose groups were not yet passed on | 4.33 | 29.6 | 1.13 | 9.6 |

The changes were not timed one by one, because a build took ten minutes. Each has a count or a share of the profile that only it can have moved:

| change | what it gained alone |
|---|---|
| 1 | 17 kB of 45 on the sender's link. Opening messages fell from 9% of the profile to between 2 and 5% |
| 2 | two of a group's three calls to store it, and so 44 kB for each batch. This is by construction, for the metrics count bytes where they arrive |
| 3, 4 | not measured. By construction, two wake-ups and one write for each batch |
| 5 | 0.48 calls for each batch |
| 6 | in a model of 20 visits of 196 detectors, the fullest gateway gets 64 on average if there are 5, 28 if there are 10, and 18 if there are 35. A hash gave it 86, 77 and 69, and up to 132 |

## What we guessed wrong, and what is left

We expected the work for each of 110 columns to be most of the cost. Checking, fingerprinting and sorting are about a tenth. **The aim of 1.5 ms has not been shown.**
What remains is spread thinly. About a third is the call itself, in HTTP/2, gRPC and the port's accounts, and only one lasting stream for each sender would remove that.
Remembering a heading's fit to its catalog would save under 3%, and sorting only whole groups about 2%. We built none of those.
