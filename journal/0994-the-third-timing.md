# The third timing

What have the 93 commits from `09233db1` to `73fc4c7c` gained on a quiet machine, and which targets are met?

**At 3,600 batches a second, a batch costs a third less and none fails, but the p99 of 500 ms was met in only one run of three.** The night met its 250 ms twice in three. In a flood and a catch-up the waits are still too long, and **live visits still fail in a surge.**

| | target | `09233db1` | `73fc4c7c` | verdict |
|---|---|---|---|---|
| camera at 3,600: answered a second | 3,600 | 3,017, 2,835, 2,926 | 3,582, 3,213, 3,199 | missed: it kept up once |
| the same: p99, ms | 500 | 10,916, infinite, 12,177 | 354, 4,471, 4,497 | missed in two of three |
| camera at 1,200: p99, ms | 500 | 203, 187, 197 | 184, 150, 148 | met when pinned; the target names 47 machines |
| processor time for a batch at 1,200, ms | 1.5 | 2.71, 3.02, 2.96 | 2.54, 2.70, 2.68 | missed |
| of which in gateways | 0.6 | 1.15, 1.33, 1.32 | 1.07, 1.11, 1.12 | missed |
| processor time for a batch at 3,600, ms | 1.5 | 3.06, 3.11, 2.95 | 2.06, 2.01, 2.13 | missed |
| of which in gateways | 0.6 | 1.33, 1.52, 1.44 | 0.94, 0.93, 0.97 | missed |
| kB for a batch at 1,200, nodes plus gateways | 100 | 162, 190, 181 | 164, 191, 180 | missed |
| the local night on the disk: p99, ms | 250 in every run | | 98, 142, 1,932 | missed in one of three |
| catch-up: the other user's p99, over the usual | 1.5 | | 1.05 | met in one short run, with doubts below |
| flood: the same | 1.5 | | 30 | missed |
| catch-up, flood: the user's own live p99, s | 2 | | 5.1, 19.4 | missed |
| catch-up, flood: small queries that failed | 0 | | 0, 0 | met in short runs |
| surge: answered a second | 90% of the best | | 4,129, the best seen | met in a short run |
| surge: cost, over the usual | 1.1 | | 0.92 | met in a short run |
| surge: usual waits back after the backlog, s | 5 | | 0.0 | met in a short run |
| surge: live visits that failed | 0, by the benchmark's rule | | 70 of 635 | missed |

## Method

Both commits were built with `make build`. Each virtual machine had 32 cores of an AMD EPYC and ran nothing else, but its host had other guests. Each load had a new cluster and came after a `sync`. Each build used its own benchmark.

For the camera the commits ran alternately, the older first, three times and with no warm-up. The disk was ext4. The seeds were new, and the same for both builds. The processors waited at most 0.7 s in all for the host in a run.

```sh
CAMERA="skyweave bench camera --local-nodes 10 --pin --scale 0.1 --seconds 20 --timeout 20"
$CAMERA --batches-per-second 1200 --seed 9941    # then 9942 and 9943
$CAMERA --batches-per-second 3600 --seed 9951    # then 9952 and 9953
```

The troubles and the nights ran on a second such machine, with `73fc4c7c` alone and in this order. The processors waited 2.6, 4.7 and 7.2 s for the host in the three pairs.

```sh
L="timeout 230 skyweave bench camera --local-nodes 10 --pin --scale 0.1 --trouble-at 10"
NIGHT="skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1"
$L --batches-per-second 750 --trouble catch-up --trouble-for 24 --seconds 80 --seed 9961
$NIGHT --seed 9971
$L --batches-per-second 750 --trouble flood --trouble-rate 12000 --trouble-for 10 --seconds 90 --seed 9962
$NIGHT --seed 9972
$L --batches-per-second 1500 --trouble surge --trouble-rate 12000 --trouble-for 10 --seconds 90 --seed 9963
$NIGHT --seed 9973
```

These are all the runs. **In all eighteen, every answer was checked and right.** The fifteen cameras said so in their `correct` line. For the nights we kept only the exit code of 0, which means the same.
No light curve or query failed beside a camera. We did not keep that count for the nights.
As in [the last timing](0893-the-new-write-path-timed.md), a difference counts only if the medians differ by more than the older build's own range.

## The camera at 1,200 batches a second

Times are in ms. Waits are those of a visit's slowest detector, over 127 visits, so the p99 is the second worst. Costs are for a batch, and include the readers. Every run answered 1,200 a second, and nothing failed.

| seed | build | p50 | p99 | max | nodes | gateways | ledger | all servers | nodes' kB | gateways' kB | batches in a group | light curves' p99 | rows checked |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9941 | old | 64.0 | 203 | 206 | 1.30 | 1.15 | 0.26 | 2.71 | 130.4 | 31.5 | 26.8 | 79 | 8,524,189 |
| 9941 | new | 64.6 | 184 | 209 | 1.19 | 1.07 | 0.28 | 2.54 | 132.0 | 31.5 | 27.7 | 78 | 8,524,596 |
| 9942 | old | 71.6 | 187 | 195 | 1.41 | 1.33 | 0.29 | 3.02 | 155.4 | 35.0 | 28.3 | 94 | 10,346,783 |
| 9942 | new | 62.1 | 150 | 152 | 1.31 | 1.11 | 0.28 | 2.70 | 156.1 | 35.1 | 28.9 | 80 | 10,383,068 |
| 9943 | old | 71.6 | 197 | 197 | 1.35 | 1.32 | 0.29 | 2.96 | 147.5 | 33.0 | 26.4 | 92 | 9,477,523 |
| 9943 | new | 64.8 | 148 | 148 | 1.27 | 1.12 | 0.29 | 2.68 | 146.7 | 33.0 | 27.2 | 61 | 9,486,048 |

- The p99 fell from 197 to 150 ms, and the gateways' cost from 1.32 to 1.11 ms. Both count.
- The whole cost was lower in every pair, but just fails the rule: the medians differ by 0.28 ms, and the old range is 0.31. The p50 does not count either.
- The traffic did not change.

## The camera at 3,600 batches a second

Each run has 381 visits of 189 batches. The rate is taken up to the last answer, so 3,582 means that the cluster kept up. A failure is an infinite wait.

| seed | build | answered a second | p50 | p99 | max | failed visits | failed batches | nodes | gateways | ledger | all servers | nodes' kB | gateways' kB | batches in a group | light curves' p99 | rows checked |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9951 | old | 3,017 | 1,989 | 10,916 | 11,223 | 0 | 0 | 1.52 | 1.33 | 0.21 | 3.06 | 144.6 | 30.3 | 20.8 | 1,517 | 20,102,640 |
| 9951 | new | 3,582 | 163 | 354 | 430 | 0 | 0 | 0.98 | 0.94 | 0.14 | 2.06 | 130.8 | 29.2 | 30.0 | 271 | 20,343,420 |
| 9952 | old | 2,835 | 8,408 | inf | inf | 40 | 88 | 1.38 | 1.52 | 0.22 | 3.11 | 160.6 | 32.1 | 19.0 | 2,649 | 22,195,233 |
| 9952 | new | 3,213 | 146 | 4,471 | 4,891 | 0 | 0 | 0.94 | 0.93 | 0.14 | 2.01 | 135.9 | 30.8 | 30.6 | 222 | 22,370,543 |
| 9953 | old | 2,926 | 5,825 | 12,177 | 12,650 | 0 | 0 | 1.29 | 1.44 | 0.22 | 2.95 | 161.9 | 32.5 | 19.8 | 1,990 | 22,507,601 |
| 9953 | new | 3,199 | 166 | 4,497 | 4,707 | 0 | 0 | 1.00 | 0.97 | 0.15 | 2.13 | 142.6 | 31.2 | 28.2 | 253 | 22,584,391 |

- The rate rose from 2,926 to 3,213, the cost fell from 3.06 to 2.06 ms, and the light curves' p99 fell from 1,990 to 253 ms. All three count.
- Every new p50 and p99 is below every old one, but the old ranges are so wide that neither passes the rule.
- **Two new runs have a tail of over 4 s,** though their p50 is as good as the first run's and their light curves took at most 463 ms. The batches' own p99 was 3.3 s in both, against 266 ms in the first. These runs do not show why.
  The gateways used about three of their five cores on average, and no batch left its sender more than 14 ms late.
- The old build's 88 failures were due from second 7.7 to 9.9, and ended as `Unavailable`, from an overloaded gateway.

## The troubles

These are single runs, with the rates and the troubles' lengths of [the last ones](0894-troubles-and-q3c-timed.md), and 15 or 30 s more of the usual load afterwards. **They are lighter than the targets name.**
The surge and the flood last 10 s and not a minute, and the outage 24 s and not 48. The rate of 12,000 was four times the capacity then, and is about three times now. So a miss here is a miss, but a pass is not yet the target.

The figures in brackets are those of `3c8fa704` in that entry. They come from other seeds, shorter runs and another machine.

| figure | catch-up | flood | surge |
|---|--:|--:|--:|
| exit code | 0 | 0 | 1 |
| rows of answers checked | 46,269,674 | 75,651,382 | 78,020,513 |
| `goodput_per_second` | 2,997 (2,567) | 3,860 (3,308) | 4,129 (3,212) |
| `cost_ms` | 3.42 (4.24) | 2.60 (2.99) | 2.48 (3.23) |
| `usual_cost_ms` | 3.39 (2.47) | 2.53 (3.03) | 2.69 (2.62) |
| `cleared_after_s` | 12.95 (18.19) | 50.45 (47.54) | 52.85 (48.95) |
| `back_after_s` | 8.26 (inf) | 12.54 (inf) | 52.88 (inf) |
| `own_p99_ms` | 5,117 (17,710) | 19,419 (36,973) | inf (inf) |
| `others_p99_ms` | 359 (838) | 3,945 (14,111) | |
| `others_usual_p99_ms` | 341 (106) | 129 (228) | |
| `small_queries_p99_ms` | 598 (2,417) | 1,885 (8,686) | 1,495 (4,293) |
| p99 of all live visits, ms | 3,857 | 16,264 | inf |
| small queries that failed | 0 | 0 | 0 |
| live visits that failed | 0 of 540 | 0 of 716 | 70 of 635 |
| the flood's or surge's visits that failed | | 549 of 635 | 490 of 635 |
| batches that failed | 0 of 121,527 | 49,014 of 255,339 | 31,232 of 240,030 |
| the seconds in which those were due | | 11.0 to 20.0 | 12.2 to 28.9 |
| `late in leaving`: p50, p99, max, ms | 1.3, 202, 258 | 2.1, 22, 140 | 1.9, 12, 2,045 |
| the senders' time for a batch, ms | 1.59 | 2.10 | 1.95 |

Every failure was `Unavailable`, and the report's example in both loads was "overloaded: the gateway has too many batches; try again, or send fewer at once".

Each cell below has the p50, the p99 and the maximum, in ms.

| trouble | who | before | during | after |
|---|---|---|---|---|
| catch-up | own live visits | 81, 218, 218 | 146, 5,117, 5,117 | 76, 1,078, 1,335 |
| | the other user's | 84, 342, 342 | 102, 359, 359 | 78, 985, 1,006 |
| | small queries | 17, 296, 501 | 66, 598, 1,107 | 14, 203, 423 |
| flood | own live visits | 73, 164, 164 | 741, 19,419, 20,063 | 114, 456, 456 |
| | the other user's | 68, 130, 130 | 372, 3,945, 4,012 | 97, 556, 556 |
| | small queries | 10, 115, 147 | 51, 1,885, 3,334 | 15, 170, 747 |
| surge | live visits | 68, 156, 156 | 15,978, inf, inf | 75, 208, 215 |
| | small queries | 13, 78, 101 | 46, 1,495, 3,682 | 15, 153, 465 |

- **The catch-up's 1.05 is weak evidence.** Its usual p99 is the worst of 29 visits, and 2.6 times that before the flood, at the same load. Against the flood's 129 ms the ratio would be 2.8. And after the backlog had gone, both users' p99 was about 1 s, for a reason that we do not know.
- **The flood's `back_after_s` flatters it.** The backlog lasted 38 s longer, and even after that the other user's p99 was 4.3 times the usual. The senders do not explain the waits, for no batch left more than 140 ms late.
- **The surge fails live visits.** Batches that were due up to 8.9 s after its end failed. Its rate and its cost are good, but 490 of its own 635 visits failed too, and that shortened the backlog.

## The night

Times are in ms, over 1,000 visits. None failed. The older build did not play it, so these runs show no gain.

| seed | p50 | p99 | max | the p99 of the bulge's 120 visits | the p99 of the survey's 700 | the slowest hundredth's `store` |
|---|--:|--:|--:|--:|--:|--:|
| 9971 | 16.7 | 98 | 143 | 123 | 52 | 11 |
| 9972 | 18.2 | 142 | 241 | 151 | 94 | not kept |
| 9973 | 17.9 | 1,932 | 2,297 | 2,249 | 81 | 1,624 |

The third night's slow visits were the bulge's, and spent most of their wait in `store`, which points to the disk. It came straight after the surge and a `sync`. The disk itself was not measured.

## What was not measured

- The troubles at their full length and rate, more than once, or on the older build. No stall was played.
- Any rate between 1,200 and 3,600, so the highest rate with a p99 of 500 ms in every run is unknown. Nor was 3,600 played for more than 20 s.
- The night's processor time and traffic, the comparison with Q3C, and every target that needs real machines.
- What each change gains by itself.
