# Keeping freed memory for a minute

## The problem

On real machines, page faults were 13% of a node's processor time. [One run](0980-a-hundred-machines.md) with `MIMALLOC_PURGE_DELAY=15000` took an eighth off that time.
mimalloc multiplies the delay by four, and gives back everything that is free when it is over. So a server lost all its spare pages every 4 s, and with that setting every 60 s.

## The options

| option | |
|---|---|
| Wait 60 s, whatever has been freed | A gateway would keep a gigabyte for a minute after one large query, which its neighbours on the machine may need. Not built |
| **Wait 60 s, but only 4 s while more than 512 MiB is resident and not allocated** | Chosen. Large jobs are treated as before, and so is a server whose budget is tight |
| The same with 256 MiB | Built first. A node under a camera has about 250 MiB of that kind anyway, in its threads' half-empty pages, so it was at the limit |

The program sets the multiplier and not the delay, so `MIMALLOC_PURGE_DELAY=0` still gives memory back at once.

## What it gains

Each row is one run of `bench camera` on five nodes and two gateways, loading and checking included. The machine's load was over 300, so trust the faults more than the times.

| run | wait | nodes' faults | their system and user seconds | gateways' faults | the largest node and gateway, MiB |
|---|--:|--:|--:|--:|--:|
| optimised build, 189 batches a second for 60 s, seed 1 | 4 s | 724,000 | 24.4, 28.1 | 218,000 | 468, 344 |
| the same, seed 2 | 4 s | 704,000 | 22.2, 28.1 | 225,000 | 423, 374 |
| the same, seed 1, with the variable | 60 s | 448,000 | 20.0, 30.2 | 146,000 | 464, 476 |
| quick build, one core each, 95 a second for 80 s | 4 s | 574,000 | 17.0, 28.2 | 146,000 | 341, 274 |
| the same, at the same time, with the limit of 256 MiB | 60 s | 379,000 | 15.5, 27.0 | 108,000 | 323, 261 |

The limit of 512 MiB was not timed against that of 256. The first two runs fell behind and had batches refused, so only the last two are a fair pair. In those, the nodes had a third fewer faults and 6% less processor time.
