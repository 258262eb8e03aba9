# The fourth timing

What has `d5be3a00` gained on a quiet machine, and did [the changes to floods and surges](1042-a-flood-that-kept-up.md) help?

**Live visits wait far less after a surge, but in a flood the other user's p99 is three times as long as before.**
The camera's p99 at 1,200 batches a second fell from 172 to 142 ms. At 3,600 it missed its 500 ms in every run, and the night missed its 250 ms in two runs of three.

## Method

The builds came from `make build`. Each of the two comparisons had a virtual machine with 32 cores of an AMD EPYC, which ran nothing else, but whose host had other guests.
The commits ran alternately, the older first, three times and with no warm-up. Each load had a new cluster and came after a `sync`. The seeds were new, and the same for both builds. Each build used its own benchmark.

```sh
# 21b7115e against d5be3a00
L="skyweave bench camera --local-nodes 10 --pin --scale 0.1 --trouble-at 8 --trouble-rate 12000 --trouble-for 10 --seconds 35"
$L --trouble flood --batches-per-second 750 --seed 10931     # then 10932 and 10933
$L --trouble surge --batches-per-second 1500 --seed 10941    # then 10942 and 10943

# 5487fdfb against d5be3a00
CAMERA="skyweave bench camera --local-nodes 10 --pin --scale 0.1 --seconds 20"
$CAMERA --seed 10951                              # then 10952 and 10953
$CAMERA --batches-per-second 3600 --seed 10961    # then 10962 and 10963
skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 10971    # then 10972 and 10973
```

**In all 28 runs, every answer was checked and right.** The 24 cameras said so in their `correct` line. For the four nights we kept only the exit code of 0, which means the same.
As in [the last timing](0994-the-third-timing.md), a difference counts only if the medians differ by more than the older build's own range. Each cell lists the runs in the order of their seeds.

## A flood and a surge

The troubles have the last timing's rates and length, which is lighter than the targets name. The usual load lasts 35 s and not 90, so it ends before the backlog does, and the figures do not compare with that entry's.
The processors waited 6 to 26 s for the host in a pair of loads.

| flood | `21b7115e` | `d5be3a00` |
|---|--:|--:|
| the other user's p99, s | 3.2, 2.2, 3.0 | **11.8, 4.9, 8.8** |
| their p50, s | 0.41, 0.42, 0.23 | 0.51, 0.91, 1.72 |
| their usual p99, ms | 505, 215, 140 | 214, 167, 134 |
| the flooder's own live p99, s | 12.8, 13.6, 15.9 | 8.7, 14.2, 27.8 |
| small queries' p99, s | 2.5, 2.4, 2.2 | 1.2, 0.6, 0.8 |
| answered a second | 2,539, 4,098, 4,409 | 3,844, 3,892, 3,924 |
| live visits that failed, of 278 | 0, 0, 0 | 0, 0, 0 |
| the flood's visits that failed, of 635 | 530, 493, 425 | 371, 445, 458 |

The other user's loss counts, and so does the small queries' gain. The flooder's own wait and the rate show no difference that counts.
The first old run is doubtful, for its batches left their sender up to 5.3 s late. In the other five, none left over 0.4 s late.

| surge | `21b7115e` | `d5be3a00` |
|---|--:|--:|
| live visits' p99, s | 42.0, infinite, 43.5 | 22.5, 13.3, 6.6 |
| their p50, s | 33.2, 36.1, 34.6 | 15.0, 0.12, 0.08 |
| small queries' p99, s | 1.4, 1.3, 0.9 | 1.2, 1.2, 0.9 |
| answered a second | 4,465, 4,505, 4,472 | 4,209, 3,442, 4,115 |
| live visits that failed, of 199 | 0, 7, 0 | 0, 0, 0 |
| the surge's visits that failed, of 635 | 228, 426, 269 | 326, 261, 133 |

Every new wait of the live visits is below every old one. The p50's gain counts, and so does a loss of 8% in the rate. The old run with failed live visits exited with 1.

## The camera

Times are in ms. No batch, light curve or query failed. The processors waited 2 to 7 s for the host in a round of loads.

| batches a second | figure | `5487fdfb` | `d5be3a00` |
|---|---|--:|--:|
| 1,200 | a visit's p50 | 61, 63, 67 | 65, 65, 64 |
| | p99 | 178, 172, 166 | 142, 138, 147 |
| | maximum | 183, 230, 182 | 188, 165, 157 |
| | processor time for a batch | 2.87, 2.56, 2.70 | 2.78, 2.59, 2.60 |
| | of that, in gateways | 1.06, 1.06, 1.12 | 1.16, 1.11, 1.11 |
| 3,600 | answered a second | 3,293, 3,195, 3,481 | 2,867, 3,265, 3,578 |
| | a visit's p50 | 188, 479, 299 | 312, 209, 173 |
| | p99 | 5,723, 5,315, 2,188 | 9,526, 4,711, 922 |
| | maximum | 5,996, 5,667, 2,393 | 10,019, 4,935, 1,241 |
| | processor time for a batch | 2.46, 2.34, 2.40 | 2.21, 2.20, 2.08 |
| | of that, in gateways | 0.99, 1.08, 1.09 | 1.06, 1.04, 0.95 |
| | light curves' p99 | 506, 501, 515 | 469, 405, 347 |

Three gains count: the p99 at 1,200, and the cost and the light curves' p99 at 3,600. **The tail at 3,600 remains,** and the worst run of the six is the new build's. The cost misses its 1.5 ms at both rates.

## The night

Times are in ms, over 1,000 visits. None failed. For lack of time the older build played only the first seed, so these runs show neither a gain nor a loss.

| seed | build | p50 | p99 | max |
|---|---|--:|--:|--:|
| 10971 | old | 21.4 | 160 | 248 |
| 10971 | new | 17.1 | 111 | 152 |
| 10972 | new | 17.6 | 303 | 554 |
| 10973 | new | 22.6 | 1,806 | 1,966 |

## The broker and the stream

These ran on another machine of 32 cores, with the new build alone. `bench broker --local-nodes 10 --scale 0.05 --seconds 10 --maps-and-hosts` had a p99 of 97 and 91 ms on seeds 1101 and 1102, with every answer right.
`bench.streams` was offered 8,000 alerts a second for 20 s, four times. We kept the rates of only two, which were 7,479 and 7,323 a second, counted until the last alert was published.
In the last run no alert waited over 2.2 s, and none was missing, repeated or wrong.

## What was not measured

- No commit was timed by itself, so we do not know which one hurts the other user in a flood.
- We did not keep the phases of the slow visits, in the night or at 3,600.

## Why the changes to floods were kept

They trade one user's wait in a flood for the live visits of a surge and for small queries. The later ones build on the earlier, and every check of this release had been made with all of them. So they stay, and the loss is in the known issues.
Time `6bff69e2` and `bf1d60a3` alone next. For the tail at 3,600, the first suspect is a detector that falls a second behind and is then taken for a backlog.
