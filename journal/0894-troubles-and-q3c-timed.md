# Troubles, and the camera beside Q3C

We timed commit 3c8fa704 on a quiet AMD EPYC machine of 32 cores. These are single runs of the new build alone, so they show neither a spread nor a gain over an older build. The surge and the flood lasted 10 s where the target names a minute, and the outage before the catch-up lasted 24 s in place of the usual 48. The stall had its full 15 s, but came at a quarter of capacity where the target names half. We took the capacity to be 3,000 batches a second.

```sh
L="timeout 150 skyweave bench camera --local-nodes 10 --pin --scale 0.1"
$L --batches-per-second 750 --trouble stall-nodes --trouble-at 10 --seconds 55 --seed 8961
$L --batches-per-second 750 --trouble catch-up --trouble-at 10 --trouble-for 24 --seconds 65 --seed 8962
$L --batches-per-second 750 --trouble flood --trouble-rate 12000 --trouble-at 10 --trouble-for 10 --seconds 60 --seed 8963
$L --batches-per-second 1500 --trouble surge --trouble-rate 12000 --trouble-at 10 --trouble-for 10 --seconds 60 --seed 8964
timeout 300 python -m bench.camera --work "$WORK" --cores 8 --senders 12 --fields 4 --seconds 5 --first-rate 700 --step 1.5
```

## The troubles

The check found every answer and every stored column correct in all four loads. The surge exited with 1 and the others with 0.

| figure | stall of the nodes | catch-up | flood | surge |
|---|--:|--:|--:|--:|
| rows of answers checked | 18,715,504 | 48,642,463 | 46,450,326 | 43,959,200 |
| `goodput_per_second` | 1,675.63 | 2,567.07 | 3,307.80 | 3,212.20 |
| `cost_ms` | 5.01 | 4.24 | 2.99 | 3.23 |
| `usual_cost_ms` | 3.74 | 2.47 | 3.03 | 2.62 |
| `cleared_after_s` | 12.18 | 18.19 | 47.54 | 48.95 |
| `back_after_s` | 11.54 | inf | inf | inf |
| `own_p99_ms` | 22,749 | 17,710 | 36,973 | inf |
| `others_p99_ms` | | 838 | 14,111 | |
| `others_usual_p99_ms` | | 106 | 228 | |
| `small_queries_p99_ms` | 16,842 | 2,417 | 8,686 | 4,293 |
| `p99_ms` of all live visits | 21,655 | 16,701 | 35,680 | inf |

- **After a stall** the usual waits should be back within 20 s. They were back in 11.5 s, but at half the load that the target names, so this does not show that it is met.
- **In a catch-up** another user's p99 should rise by at most half, and the user's own live visits should wait at most 2 s. Both are missed: the other's p99 was 7.9 times the usual, and the user's own was 17.7 s.
- **In a flood** the same two targets are missed by more. The other's p99 was 62 times the usual, and the user's own was 37.0 s.
- **No small query should time out** in either. Their p99 was 2.4 s and 8.7 s, but we did not keep the count of failures.
- **In a surge** the cluster should complete 90% of its best rate, at no more than 1.1 times the usual cost. It completed 3,212 a second, which is 107% of the assumed capacity and 97% of the flood's rate, the best seen here. The cost was 1.23 times the usual, which is a miss.
- **Live visits failed in the surge.** Their p99 was infinite and the exit code was 1, though only the surge's own batches may fail. We did not keep the errors, so the cause is unknown.
- **The usual waits should be back 5 s after a surge's backlog has gone.** The surge's load ended 40 s after the trouble, and its backlog went after 49 s, so the run was too short to tell. The same holds for the flood. The catch-up's load went on for about 13 s after its backlog had gone, and the usual waits were not seen to return.

## The camera beside Q3C

Each engine had eight cores, and each rate ran for 5 s. The cluster had five nodes. A cell gives the p50 and the p99 in milliseconds, and a row ends at its first p99 over 500 ms. No answers differed between the engines.

| engine | detectors in a call | 700 a second | 1,050 | 1,575 | 2,362 | 3,544 |
|---|--:|--:|--:|--:|--:|--:|
| Q3C | 1 | 139, 157 | 127, 158 | 120, 190 | 1,265, 2,437 | |
| Q3C | 4 | 121, 137 | 107, 135 | 105, 126 | 728, 1,200 | |
| Q3C | 16 | 111, 128 | 124, 162 | 116, 164 | 709, 997 | |
| served | 1 | 130, 420 | 146, 368 | 144, 802 | | |
| served | 16 | 53, 523 | | | | |
| cluster | 1 | 81, 131 | 79, 92 | 81, 132 | 92, 157 | 157, 977 |
| cluster | 16 | 50, 74 | 71, 104 | 53, 98 | 55, 131 | 78, 674 |

The aim is five times Q3C's rate at the same p99 of 500 ms, and it is missed. Q3C kept up with 1,575 batches a second and the cluster with 2,362, which is 1.5 times as many. The steps are coarse, so the true ratio may lie anywhere between 1 and 2.25. The served store kept up with only 1,050, which is 0.67 times Q3C's rate, and with 16 detectors in a call it missed the limit at the first rate.
