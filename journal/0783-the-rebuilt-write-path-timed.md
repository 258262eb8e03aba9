# The rebuilt write path, timed against the release

The write path and the encoding of all entries and messages were rebuilt after the release `1bbd0934`. Did that slow the night or the camera?

**The camera is not slower. The night is undecided, because the disk's stalls swamp any difference.** A difference counts only if the medians differ by more than the release's own range, and none does.

## Method

The release and `9a1c5998` were each built with `make build`, and ran alternately, the release first, three times and with no warm-up. The virtual machine had 32 cores of an AMD EPYC and one ext4 disk.
It ran nothing else, but its host had other guests. Each run played the camera and then the night, each on a new cluster and after a `sync`. The seeds were new, and the two builds had the same ones.

```sh
skyweave bench camera --local-nodes 10 --pin --scale 0.1 --seconds 30 --seed 7831    # then 7832 and 7833
skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 7841    # then 7842 and 7843
```

These are all the runs. **In all twelve, every answer was checked and right, and no visit, batch, light curve or small query failed.** The counts of other queries' failures were not kept.
Each build used its own benchmark. The camera's was reworked between them, but sent the same 36,099 batches.

## The camera

Times are in ms. Processor time is for a batch, and includes the readers.

| seed | build | p50 | p99 | max | nodes | gateways | ledger | all servers | sender | light curves' p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 7831 | release | 135 | 1,174 | 1,359 | 2.19 | 1.67 | 0.29 | 4.16 | 2.00 | 240 |
| 7831 | new | 122 | 298 | 302 | 1.58 | 1.55 | 0.26 | 3.39 | 1.80 | 96 |
| 7832 | release | 117 | 295 | 463 | 1.43 | 1.47 | 0.24 | 3.14 | 1.75 | 109 |
| 7832 | new | 115 | 293 | 297 | 1.43 | 1.40 | 0.24 | 3.07 | 1.67 | 79 |
| 7833 | release | 117 | 514 | 739 | 1.37 | 1.47 | 0.25 | 3.08 | 1.79 | 133 |
| 7833 | new | 118 | 277 | 292 | 1.35 | 1.42 | 0.24 | 3.02 | 1.70 | 72 |

The new build met the p99 of 500 ms three times, and the release once. That is not a proven gain: the medians differ by 221 ms, and the release's range is 878.
The release's first run was also the machine's first, and its processors waited 21 s in all for the host, against 1 to 11 s in the others. A batch costs the same as before, which is twice the target of 1.5 ms.

## The night

Times are in ms. Processor time is for 40,000 detections, and includes the queries. The night's report does not divide nodes from gateways.

| seed | build | p50 | p99 | max | nodes and gateways | ledger | sender | small queries' p99 | MB of network for a million detections |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 7841 | release | 23 | 249 | 393 | 116 | 6.4 | 17 | 94 | 111 |
| 7841 | new | 18 | 4,237 | 4,513 | 83 | 5.6 | 15 | 61 | 128 |
| 7842 | release | 20 | 1,386 | 1,714 | 76 | 5.2 | 16 | 55 | 112 |
| 7842 | new | 25 | 7,625 | 8,272 | 114 | 6.0 | 20 | 119 | 200 |
| 7843 | release | 753 | 15,236 | 17,062 | 128 | 6.0 | 22 | 215 | 208 |
| 7843 | new | 386 | 15,473 | 17,461 | 122 | 6.0 | 20 | 207 | 205 |

**The new build had the worse p99 in all three pairs.** Its median is 6.2 s higher, but the release's range is 15 s. It also always ran second, and the nights grew worse as the machine went on writing. So a slower tail is neither shown nor ruled out.

The phases point to the disk. In the new build's first night, the slowest hundredth spent 2,150 ms in `store`, 1,465 in `copy` and 710 in `commit`, and 12 in `join`. In the release's second they spent 720, 554, 179 and 18.
The disk itself was not measured. The phases that compute are the same in the first two pairs' middle visits: 1.5 to 1.6 ms to sort, 1.8 to 2.0 to route, and 1.7 to 2.4 to join.
In the three worst nights, of both builds, the network's bytes nearly doubled, which suggests that a stall makes them send rows again.

## What is still open

I meant to play each night with its data in memory too. The builds took 17 minutes and a night took 100 s with its load and check, so there was no time. The disk's nights were known to vary this much, and I should have put memory first.
To settle the question, repeat the night's command with `TMPDIR=/dev/shm`.

## Three more pairs, and what counts say

The night was later played on seeds 7861 to 7863, again alternately, on the disk and in memory. These are the p99s, in ms.

| | release | new |
|---|---|---|
| on the disk | 10,428, 6,304, 127 | 16,415, 7,842, 798 |
| in memory | 108, 100, 107 | 206, 108, 100 |

So the new build had the worse p99 on the disk in all six pairs, although this time the disk's drift ran against it. Each run, with its load, wrote about 35 GB with 21,000 to 25,000 flushes, on both builds.

Counts show no cause in the new build. On a pretended disk that is the same in every run, it made 3,747 deliveries to the release's 4,039, wrote 1,682 MB to its 1,799, and had the better p99.
That was one pair, and the new build by then had [one budget for repeats](0850-one-budget-for-repeats.md), so it does not clear the build that was timed here.
But near a disk's limit, a tenth more or less of its speed moves the p99 by seconds, and the release's own runs differ eighty times. [The bytes of a night](0852-the-bytes-of-a-night.md) has those runs.

## The figures that these replace

The performance page had these for release 0.5, on the same kind of machine. The nights of seeds 311 to 313 had p99s of 5,528, 332 and 13,470 ms.
The camera, unpinned and at full density, had p99s of 669, 3,066 and 1,052 ms on seeds 301 to 303, and a batch cost 6.4, 6.0 and 4.8 ms. That is another load than the pinned one above.
Without queries, a visit of 40,000 rows cost all roles 86, 61 and 69 ms, and one of 100 rows cost 20, 22 and 26. Those were not measured again. Their command was
`python -m bench.visit_cost --work /var/tmp/bench --scale 0.003 --seconds 8 --lead 3 --seed 341`.
