# The new write path, timed against the release

What has the work since the release `1bbd0934` gained on a quiet machine, and what has it cost?

**An overloaded camera gets 1.9 times as many batches through, and the median waits of the camera and the night fell by over a third. The targets of 3,600 batches a second, 1.5 ms for a batch and 250 ms in every night are all missed.** The nodes' traffic for a batch rose by 60%.

| | target | `1bbd0934` when the targets were set | `1bbd0934` here | `bd510fbf` |
|---|---|---|---|---|
| camera at 1,200: p99, ms | 500 | 440, 781, 999 | 392, 357, 565 | 244, 190, 188 |
| camera at 3,600: answered a second | 3,600 | 1,500 to 1,800 | 1,441, 1,625, 1,648 | 3,068, 3,401, 2,957 |
| the same: p99, ms | 500 | | infinite in all three | infinite, 9,820, infinite |
| processor time for a batch at 1,200, ms | 1.5 | 3.2 to 3.4 | 3.42, 3.00, 2.94 | 3.34, 2.99, 3.09 |
| of which in gateways | 0.6 | 1.6 | 1.48, 1.46, 1.43 | 1.48, 1.33, 1.37 |
| kB for a batch at 1,200, nodes plus gateways | 100 | 147 | 127, 132, 133 | 182, 194, 186 |
| the local night on the disk: p99, ms | 250 in every run | 143, 378, 599; elsewhere up to 15,000 | 394, 11,298, 10,623 | 261, 1,222, 190 |

## Method

Both commits were built with `make build`, and ran alternately, the release first, three times and with no warm-up. The virtual machine had 32 cores of an AMD EPYC and an ext4 disk. It ran nothing else, but its host had other guests.
Each run played these three loads in turn, each on a new cluster and after a `sync`. The seeds were new, and the same for both builds. Each build used its own benchmark.

```sh
CAMERA="skyweave bench camera --local-nodes 10 --pin --scale 0.1 --seconds 20"
$CAMERA --batches-per-second 1200 --seed 8931                                         # then 8932 and 8933
$CAMERA --batches-per-second 3600 --timeout 20 --seed 8941                            # then 8942 and 8943
skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 8951    # then 8952 and 8953
```

These are all the runs. **In all eighteen, every answer was checked and right, and no light curve or query failed.** Batches failed only at 3,600 a second.
As in [the last timing](0783-the-rebuilt-write-path-timed.md), a difference counts only if the medians differ by more than the release's own range.
In the first pair the processors waited 35 and 21 s in all for the host, against 2 to 4 s in the others.

## The camera at 1,200 batches a second

Times are in ms. Waits are those of a visit's slowest detector, over 127 visits, so the p99 is the second worst. Costs are for a batch, and include the readers. Every run answered 1,200 a second, and nothing failed.

| seed | build | p50 | p99 | max | nodes | gateways | ledger | all servers | nodes' kB | gateways' kB | batches in a group | light curves' p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8931 | release | 124 | 392 | 429 | 1.71 | 1.48 | 0.23 | 3.42 | 89 | 37 | 34.4 | 159 |
| 8931 | new | 83 | 244 | 251 | 1.53 | 1.48 | 0.33 | 3.34 | 148 | 35 | 29.0 | 101 |
| 8932 | release | 119 | 357 | 524 | 1.31 | 1.46 | 0.24 | 3.00 | 94 | 38 | 34.6 | 146 |
| 8932 | new | 74 | 190 | 205 | 1.38 | 1.33 | 0.28 | 2.99 | 158 | 35 | 26.0 | 89 |
| 8933 | release | 115 | 565 | 592 | 1.27 | 1.43 | 0.25 | 2.94 | 97 | 36 | 34.5 | 113 |
| 8933 | new | 76 | 188 | 198 | 1.41 | 1.37 | 0.31 | 3.09 | 153 | 33 | 27.6 | 94 |

- The p50 fell from 119 to 76 ms, and the maximum from 524 to 205. Both count.
- Every new p99 is below every old one, but the gain just fails the rule: the medians differ by 202 ms, and the release's range is 208.
- A batch costs what it did, which is twice the target.
- **The nodes' traffic rose from 94 to 153 kB for a batch,** and the ledger's time from 0.24 to 0.31 ms. These runs do not show why. The traffic is nearly free on loopback, but the one-core machines pay for it with their core.

## The camera at 3,600 batches a second

Each run has 381 visits of 189 batches. The rate is taken up to the last answer. A failure is an infinite wait.

| seed | build | answered a second | p50 | p99 | max | failed visits | failed batches | nodes | gateways | all servers | nodes' kB | gateways' kB | batches in a group | light curves' p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8941 | release | 1,441 | inf | inf | inf | 342 | 22,412 | 4.73 | 2.16 | 7.16 | 169 | 34 | 27.5 | 560 |
| 8941 | new | 3,068 | 10,703 | inf | inf | 48 | 96 | 1.22 | 1.38 | 2.83 | 145 | 30 | 21.1 | 1,987 |
| 8942 | release | 1,625 | inf | inf | inf | 336 | 16,115 | 4.05 | 2.01 | 6.28 | 173 | 35 | 29.7 | 494 |
| 8942 | new | 3,401 | 1,719 | 9,820 | 9,921 | 0 | 0 | 1.20 | 1.26 | 2.64 | 156 | 32 | 21.7 | 1,126 |
| 8943 | release | 1,648 | inf | inf | inf | 330 | 15,322 | 3.92 | 1.94 | 6.09 | 165 | 35 | 30.7 | 681 |
| 8943 | new | 2,957 | 10,423 | inf | inf | 97 | 197 | 1.34 | 1.43 | 2.98 | 154 | 32 | 19.7 | 1,838 |

- The median rate rose from 1,625 to 3,068. An overload doubles the release's cost for a batch, and does not raise the new build's.
- The gateways look like the limit. The rate times their cost is 4.2 to 4.3 of their five cores in all three new runs, while the nodes use about four of ten. At 1.38 ms, 3,600 a second would need all five.
- **A few batches starve.** Those that failed were due between seconds 5.5 and 8.4 in one run, and 3.9 and 9.3 in the other, and ended as `Unavailable`. Every later batch was answered. At about two to a visit, under 0.3% of the batches failed 13% and 25% of the visits.
- **Readers wait longer in an overload:** the light curves' p99 rose from 560 to 1,838 ms.

## The night

Times are in ms. Processor time is for 40,000 detections and includes the queries, so it cannot be set beside the target of 40 ms. No visit failed.

| seed | build | p50 | p99 | max | nodes and gateways | small queries' p99 | MB of network for a million detections | the slowest hundredth's `store`, `copy`, `commit` |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 8951 | release | 32 | 394 | 540 | 116 | 85 | 115 | 206, 76, 34 |
| 8951 | new | 18 | 261 | 581 | 94 | 68 | 117 | 277, 84, 15 |
| 8952 | release | 36 | 11,298 | 12,253 | 102 | 60 | 180 | 328, 491, 74 |
| 8952 | new | 21 | 1,222 | 1,584 | 90 | 63 | 119 | 517, 618, 89 |
| 8953 | release | 34 | 10,623 | 11,273 | 106 | 80 | 199 | 0, 0, 160 |
| 8953 | new | 20 | 190 | 389 | 98 | 65 | 125 | 151, 58, 10 |

The p50 fell from 34 to 20 ms, which counts. The new build had the better p99 in all three pairs, but the release's range of 10.9 s is wider than the 10.4 s between the medians, so that is not proven.
It met 250 ms once in three. Its slowest visits spend most of their wait in `store` and `copy`, which points to the disk. The disk itself was not measured.

## What was not measured

The builds and these runs took 34 minutes, which left too little time for:

- `--trouble catch-up`, `flood`, `stall-nodes` and a `surge` at four times the capacity, which is about 12,000 a second. So these runs say nothing about the targets for a year of nights.
- `python -m bench.camera`, against PostgreSQL with Q3C.
- Any rate between 1,200 and 3,600, so the highest rate with a p99 of 500 ms is unknown. Nor was a camera played for more than 20 s.
- What each change gains by itself.
