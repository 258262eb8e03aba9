# The scripts of the bugs that stalled a cluster, run together

Each of these scripts had been run when its bug was mended, but not all of them on one later build. They were run on release builds of `32c4edf`, `aa8d266` and `ec94be7`,
on eight cores of a machine that other work was using too. They are [the adapted copies](adapted-scripts.md).

## The fifteen that are not floods

Fourteen passed at their first run. `lost_machine_stops_a_cold_start` stands, and is [a known issue](bugs/lost_machine_stops_a_cold_start.md).

Two of those that passed, `gateway_with_stuck_disk_hangs_calls` and `stuck_disk_hangs_calls`, reported that `health` passed beside a stuck disk. Their calls now end so soon that the disk has not yet stood still
for the ten seconds that make it faulty. When they waited 13 s before asking, `health` failed each time, as it should.

## The floods

**The first two runs failed.** The machine's 32 cores had a load average of 500 to 1,100. Some task was waiting for its one disk 85% of the time, and other clusters on it failed too.

| script | what was seen |
|---|---|
| `flood_stops_queries_and_healing` | Of 3,736 visits, 9 were refused and 58 failed otherwise. One query of 125 failed. Segments stayed below 116,000, and the wipe healed in 130 s |
| the same with `down` | Of 611 visits, 103 failed. No query did. Segments stayed below 76,000, so the limits had little to hold back |

The second run took a twelfth of the usual number of visits, with every machine starved at once, which is more than is promised. That is the likely cause, but the scripts keep no logs, so it is not proved.
All six forms were then run once each, unchanged, with the clusters' folders in memory and a load average of 100 to 280. All passed, and no process was killed or took more than 660 MiB.

| script | most segments | taken in 240 s | refused | failed otherwise | slowest query | healed in |
|---|--:|--:|--:|--:|--:|--:|
| `flood_stops_queries_and_healing` | 114,004 | 7,304 | 0 | 0 | 8 s | 21 s |
| with `down` | 113,290 | 7,195 | 0 | 0 | 7 s | |
| with `retracted` | 112,814 | 7,404 | 0 | 0 | 5 s | 18 s |
| `scattered_batches_fill_memory` | 122,421 | 591 | 0 | | | |
| with `dropped` | 413,532 | 166 | 72 | | | |
| with `parts` | 110,605 | 726 | 0 | | | |

In memory a sync costs nothing, so these six say nothing of a slow disk. What a crowded disk does is still [neither proved nor refuted](bugs/crowded_machine_heals_too_slowly.md).
