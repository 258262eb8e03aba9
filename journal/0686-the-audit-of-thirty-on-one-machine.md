# The audit of thirty machines, played to its end on one

## The question

[The audit on 30 real machines](0370-the-audit-on-thirty-real-machines.md) was abandoned when segments piled up and the gateways filled. Do queries and healing keep up on today's build?

## The runs

We played `python -m tests.audit thirty --seed 48` twice, with its load, faults and limits as they are, and with its disks in memory.
The first run, on `e665542e`, was stopped at minute 17 to free the machine. By then 36 of its 37 faults had healed, the slowest in 97 s, and its records had not been checked.

The second, on `53522894`, ran to its end in 39 minutes, and **passed**. It asks for 32 idle cores, and did not have them: builds and other clusters kept the load average between 100 and 230 for most of it.

| what | result |
|---|---|
| faults | All 37 healed within the limit of 300 s |
| the three slowest | 72 s for a wiped rack, 112 s for a rack that was rolled back, and 299 s for a rack and a node that were |
| the eight watches | 147,587 calls, of which 60,254 had to succeed, and no violation |
| the 41 nights | 10,250 visits, of which none failed, and no wrong answer. The worst night's p99 was 17.9 s |
| the most memory | 1,741 MiB for a node, 1,017 for a gateway and 442 for a member |
| segments | They grew throughout, to 1.55 million, of which 1.34 million were scattered over small catalogs. Up to 120 catalogs were slowed at once |

## What it shows, and what it does not

Senders of scattered batches were slowed while queries and healing went on, and no gateway filled. That is what failed on real machines.

But the last fault healed with one second to spare, so another run may well fail. We cannot say how much of that wait came from the other work, and how much from a million segments.
The segments were still growing when the load ended. One machine has no real network, and these disks never wait. So the audit has still not passed on real machines.
