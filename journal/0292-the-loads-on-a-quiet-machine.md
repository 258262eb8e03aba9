# On a quiet machine the camera keeps up, but some of its visits wait for seconds

## The problem

[The last full set of runs](0123-the-loads-at-full-length.md) missed most targets, and a busy host spoiled several of them. [A later run of the camera](0221-why-the-camera-decayed.md) was slow just when the host was busy.
We needed the figures of the merged code, and to know which slow stretches are not the host's. This entry has every run that we made. None was repeated, and none was profiled.

## Method

These are release builds of `9183c3c` ("new"), and of `3bdc5fa` for the servers of `9d90355` ("old"). Each used its own benchmark. Many changes lie between them, and none was timed alone here.
They ran on a new virtual machine with 32 cores of an AMD EPYC, 128 GiB and one disk. Each run started its own cluster of ten nodes with TLS. **No call failed, and no answer was wrong.**
The order was the two long cameras, the nights, the broker, the deep field, the camera at 2,000 a second, and the costs of a visit.
[Performance](0761-figures-from-before-0-5.md#on-one-machine) has the commands, and the script is on the branch `figures3-trial`.

- "Stolen" is the share of all cores' time that `/proc/stat` counts as waiting for the host, over a whole run with its loading and checking. We also kept it for each 20 s.
- Memory is that of the largest process of a role, in MiB, without mapped files. "Resident" includes them, and is the most that `ps` showed in samples 2 s apart.
- Waits are in milliseconds.

## The camera, the broker and the deep field

| load | seed | seconds | p50, p99, max | each quarter's p50 | each quarter's p99 | stolen |
|---|--:|--:|--:|--:|--:|--:|
| camera, full receipts | 301 | 240 | 89, **5,924**, **6,907** | 99, 89, 86, 87 | 5,027, 3,193, 3,490, 6,432 | 0.1% |
| camera, ids only | 302 | 240 | 69, **2,322**, **3,069** | 70, 67, 68, 70 | 1,650, 135, 197, 2,974 | 0.1% |
| camera, ids only, at 2,000 | 331 | 30 | 68, 140, 181 | 66, 69, 67, 68 | 180, 128, 134, 181 | 0.0% |
| broker | 322 | 60 | 40, 117, 194 | 33, 36, 83, 81 | 62, 137, 121, 114 | 0.0% |
| deep field | 323 | 60 | 391, 859, 859 | 506, 407, 385, 333 | 859, 457, 469, 388 | 0.0% |

| for each batch | ms in nodes, gateways, ledger | kB through nodes, gateways | batches in a group | rows that nodes fetched |
|---|--:|--:|--:|--:|
| camera, full receipts | 4.11, 2.51, 0.30 | 157, 40 | 22 | 2,022 |
| camera, ids only | 2.36, 1.87, 0.26 | 115, 35 | 23 | 1,305 |
| camera, ids only, at 2,000 | 1.37, 1.66, 0.19 | 81, 30 | 24 | 23 |
| broker | 80, 22, 6.2 | 3,453, 2,830 | 1.0 | 0 |
| deep field | 5,043, 439, 134 | 86,850, 77,553 | | |

| memory | a node after each quarter | a gateway | resident: a node, a gateway, the sender |
|---|--:|--:|--:|
| camera, full receipts | 1,021, 1,071, 1,117, 1,119 | 321, 303, 346, 311 | 7,333, 983, 17,370 |
| camera, ids only | 682, 792, 743, 821 | 255, 290, 270, 268 | 4,933, 837, 8,442 |
| camera, ids only, at 2,000 | 325, 358, 389, 412 | 271, 278, 244, 220 | 1,380, 624, 2,430 |
| broker | 133, 175, 178, 204 | 97, 177, 192, 191 | 682, 410, 824 |
| deep field | 392, 503, 472, 445 | 96, 96, 104, 104 | 5,837, 768, 6,519 |

| camera | fields | million reference rows | a single batch's p50, p99 | a light curve's p50, p99, max | the four queries' p99 | batches left late by p99, max |
|---|--:|--:|--:|--:|--:|--:|
| full receipts | 204 | 224 | 73, 2,750 | 13, 206, 652 | 297 to 670 | 10, 139 |
| ids only | 205 | 159 | 55, 1,057 | 9.6, 66, 666 | 99 to 317 | 7.7, 43 |
| ids only, at 2,000 | 45 | 18 | 54, 122 | 11, 36, 74 | 42 to 103 | 8.3, 26 |

- **Full receipts no longer collapse.** On `79c2078` that run aborted. Now all 1,200 batches a second are answered, the median does not rise, and memory levels off.
  So we did not try lower rates, and do not know at what rate the p99 is within 500 ms.
- **Stolen time does not explain the long waits.** No 20 s of either long run had more than about 1% stolen, and the sender was on time. We did not record the disk's delays, so the disk is not ruled out.
- The slowest visits waited five to ten times as long as the slowest light curves. So the machine as a whole did not stop for that long.
- Nodes fetched 1,305 and 2,022 rows for a batch in the two runs with long waits, and 23 in the run without. The long runs also have about twice as many reference rows under a field, or more.
  We would look first at what nodes fetch on dense fields. These runs do not show whether the fetching is a cause or a result.
- The run with full receipts took 64 GiB of the 79 that were free on the disk, and that with ids only took 54.
- The broker and the deep field meet their targets, each in one run. On `79c2078` and other seeds, their p99s were 799 ms and 5.0 s. The broker's median more than doubled half-way, and we did not look for the reason.
  A broker's run has only eight fields, so its seed may matter much.

## The night

The sky was at a hundredth, with three earlier nights of full size. The old build went first in each pair. A step's time is the mean over the slowest 1% of the visits.

| seed | build | p50, p99, max | store, copy, commit | CPU s a million detections: nodes and gateways, ledger | a small query's p50, p99 | stand-ins | stolen, and in the worst 20 s |
|---|---|--:|--:|--:|--:|--:|--:|
| 311 | old | 34.9, 308, 475 | 30, 38, 92 | 2.58, 1.39 | 33, 269 | 0 | 4.6%, 13% |
| 311 | new | 19.7, 127, 189 | 22, 12, 21 | 2.11, 0.17 | 14, 66 | 0 | 5.0%, 14% |
| 312 | old | 35.3, 873, 1,085 | 310, 43, 468 | 2.61, 1.41 | 33, 805 | 23 | 7.5%, 18% |
| 312 | new | 21.6, **533**, 741 | 223, 194, 35 | 2.25, 0.18 | 15, 80 | 13 | 7.0%, 18% |
| 313 | old | 30.2, 3,680, 4,084 | 1,597, 842, 879 | 2.66, 1.10 | 26, 2,681 | 66 | 0.0%, 0% |
| 313 | new | 21.6, 158, 326 | 98, 28, 45 | 2.13, 0.14 | 11, 57 | 24 | 0.1%, 0% |

- The new build is the faster in every pair, and misses the p99 of 250 ms once. In that night, only visits of the run through the bulge took over 125 ms.
- The first pair favours the new build. Its worst 20 s fell in its loading, and the old build's came late in the run, about when its night was played. In the second pair, both came late.
- The old build's worst night had nothing stolen. Its time went into the three steps that write to the one disk. So a host can be quiet by this measure, and a night can still stall.

## What a visit costs

These are milliseconds of processor time, with the shares of nodes, gateways, the ledger and the sender in brackets.

| seed | build | 40,000 rows | its wait: p50, p99, max | 100 rows | its wait: p50, p99, max | stolen |
|---|---|--:|--:|--:|--:|--:|
| 341 | old | 117.7 (44.5, 7.7, 52.3, 13.2) | 26, 129, 166 | 75.5 (12.1, 10.1, 51.5, 1.8) | 17, 27, 34 | 0.0% |
| 341 | new | 67.2 (43.5, 5.5, 5.4, 12.7) | 17, 153, 173 | 21.6 (10.6, 5.3, 4.5, 1.3) | 8.2, 14, 43 | 0.2% |
| 342 | old | 125.6 (45.2, 8.4, 57.6, 14.3) | 29, 139, 171 | 81.5 (13.4, 11.0, 55.4, 1.8) | 19, 39, 48 | 0.6% |
| 342 | new | 61.1 (38.6, 5.0, 5.0, 12.5) | 16, 119, 186 | 30.3 (18.2, 5.8, 5.0, 1.3) | 8.9, 17, 36 | 0.2% |
| 343 | old | 123.6 (46.8, 8.3, 54.5, 14.0) | 28, 150, 186 | 79.2 (15.3, 10.9, 51.3, 1.8) | 18, 34, 60 | 0.1% |
| 343 | new | 61.8 (38.7, 5.2, 5.2, 12.7) | 16, 125, 140 | 23.4 (11.6, 5.7, 4.8, 1.3) | 8.7, 17, 22 | 0.0% |

Both targets, of 40 and 8 ms, are missed. An earlier build, `b5c105e`, took 84, 79 and 77 ms for the large visit, and 28, 33 and 33 ms for the small one, on another seed and machine.

## What we guessed wrong

We had suspected that the camera's last slow stretch came from the host's taking cores. The camera has such stretches when next to nothing is stolen. Next time, record the disk's delays, and the field of each slow visit.
