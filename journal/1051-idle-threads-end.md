# A node's memory was its threads'

## The problem

Under a camera, [a node's memory did not level off](0974-why-a-nodes-memory-grew.md), and two guesses at the cause had been wrong.

## The profile

mimalloc has a heap profiler built in, so this needs no other build: start one server with `MIMALLOC_PROFILE=node.heap MIMALLOC_PROFILE_TIME_INTERVAL=120`. It writes a file for `pprof` every two minutes.

It showed no leak. After twelve minutes at 25 batches a second, a node's live heap was 8 MiB, as it had been after four. Most of it was excerpts of log segments, which go when they are idle. Open packs had 1 MiB, and those do grow with the data, up to their limit.
The node's own count was 2 to 9 MiB higher than the profile's. We think that is the small blocks which each thread [keeps for reuse](0950-what-a-batch-costs-a-gateway.md), but did not prove it.

**But nodes had 200 to 450 MiB resident,** and that went by their threads: about 220 MiB with 22, and 445 with 56. Each thread owns a page for every size of block that it has used, and those come to about 10 MiB.
Tokio ends a blocking thread that has been idle for 10 s, but wakes its idle threads in turn. With more than a few jobs a second, none is ever idle for that long. So every slow moment of the disk added threads, for good.

## The options

| option | |
|---|---|
| A shorter life for idle threads | At 200 jobs a second, even one second keeps 200 threads alive. Not built |
| Fewer threads | A disk that is stuck would take them all, and hold up reads from memory. Not built |
| Have each thread give its pages back now and then | They would be faulted in again, which [is dear](1050-keeping-freed-memory.md). Not built |
| **Give work to the thread that was busy last** | Chosen. The others go back to Tokio after 5 s, and then end |

## What it gains

Two clusters of five nodes and two gateways played 35 minutes of the camera side by side, on quick builds, at 30 batches a second with 15 light curves and 2 queries. The detections were kept for 60 s.
The second also had [the changes to flushes and sweeps](1052-a-flush-splits-no-more-than-a-visit.md). This is one run, and not the target's hour. The figures are means over five minutes, in MiB resident unless they say otherwise.

| minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 | 30 to 35 |
|---|--:|--:|--:|--:|--:|--:|--:|
| a node, before | 131 | 160 | 193 | 200 | 180 | 204 | 194 |
| its threads | 20.5 | 22.4 | 23.6 | 23.8 | 23.7 | 23.9 | 24.8 |
| **a node, after** | 104 | 113 | 132 | 134 | 122 | 139 | 120 |
| its threads | 16.0 | 15.8 | 16.1 | 15.1 | 15.2 | 15.5 | 15.6 |
| what it had allocated | 7 | 9 | 11 | 9 | 9 | 12 | 9 |
| a gateway, after | 92 | 107 | 128 | 134 | 131 | 138 | 133 |
| what it had allocated | 27 | 40 | 48 | 51 | 52 | 54 | 55 |
| a member, after | 16 | 25 | 28 | 29 | 29 | 29 | 30 |
| all disks at their fullest, after | 826 | 816 | 1,180 | 1,027 | 1,016 | 1,295 | 1,014 |

No batch failed. The benchmark knows nothing of retention, so its check reported 52,000 mistakes on both builds. Its examples were all of missing earlier detections or stored rows, and this run says nothing about answers.

A node takes a third less, and its threads no longer creep up. The nodes had 15% fewer page faults, and the same processor time. The machine was too full for the waits to mean anything.
A gateway's allocations still rose by about 0.3 MiB a minute at the end, and we did not find out with what. The retention keeps the data level, so this run does not show what a growing catalog adds to the open packs.

## The disks' peaks

With a short retention, [the disks' peaks had crept up by half](0931-retracting-a-prefix.md#a-quarter-of-an-hour). We timed each pack from its writing to its deletion, with 70 small batches a second, a retention of 30 s and a lease of 30 s.

| minute | 1 | 2 | 3 | 4 | 6 | 8 | 10 | 12 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| the median life of a pack, s | 44 | 49 | 78 | 94 | 80 | 94 | 104 | 89 | 86 |
| the most files, thousands | 10 | 17 | 20 | 20 | 20 | 21 | 21 | 21 | 20 |

Nothing leaks. Garbage waits longer, by about a minute, and then no longer. That is what the sweep's pacing gives: while visits come it rests 20 ms for each pack, up to 60 s in all, and each sweep takes what came during the last.
A node that gets nearly 50 packs a second deletes them hardly faster than they come, so a sweep that has once been long stays long. The earlier run had fewer and larger packs, so we take it that its sweeps only got there more slowly.
Sweeps also run on low threads. With wide rows and a machine whose load was over 200, packs lived for up to 194 s and the disks held three times their first peak.

We left the pacing alone, for it protects the visits, and the manual now says how much room to allow.

## Not done

The steward still needs about 2 GiB [after ten years](0972-a-thousand-nodes-and-ten-years.md#age). By the sizes of its types, a segment takes a block of 160 bytes, and 48 to 96 in the tree that finds it.
No one field is worth the allocator's next size down, which is 128, and a tree without keys would slow every look-up. Sealing a cell's full segments into one entry remains the way.
