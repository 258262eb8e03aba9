# The figures from before release 0.5

[The manual's page](../docs/concepts/performance.md) had grown into a diary. It cited ten commits, and "this build" and "the release" had no stable meaning there.
It now has three runs of release 0.5 on one machine, and the latest figure of each load that was not run again. The old page follows, as it was written.

The new runs are worse than the ones that they replace. The night's p99 was 127, 533 and 158 ms here, and 5,528, 332 and 13,470 ms on 0.5, on the same seeds but another machine.
[0685](0685-what-the-third-fixes-cost.md) saw such stalls in two builds that took turns, so we do not take them for a change in the code. We did not profile them, and the manual gives them as they came.
Our script kept only some lines of each report, and by mistake not the one that says whether a night's answers were right.

## On one machine

The machine was a virtual one with 32 cores of an AMD EPYC and one disk. It ran nothing else, but its host had other guests.
"Stolen" is the share of a run, with its loading and checking, that the machine's cores spent waiting for the host's.
Each cluster had ten nodes, five gateways and five members of the ledger, with TLS, and was started for its run. Every answer was checked. None was wrong, and no call failed.
The figures are of commit `9183c3c`, unless another is named. [The journal](0292-the-loads-on-a-quiet-machine.md) has more of each of its runs.

### What a visit costs

This is the processor time of every role, the sender too, divided by the number of visits. There were 28 visits a second for 8 s, and no queries.
The large visits came straight after the load, and the small ones straight after those, so each figure includes whatever merging was left over.

Each cell lists three runs. The release `9d90355` and `9183c3c` took turns on a quiet machine, on seeds 341 to 343.
`e6aac4f` was less optimised, and ran on ten cores of a busy machine, on seeds 431 to 433. So its column cannot be compared closely with the others.

| milliseconds | `9d90355` | `9183c3c` | `e6aac4f` | target |
|---|---|---|---|---|
| processor time for 40,000 rows | 118, 126, 124 | 67, 61, 62 | not recorded, 80, 75 | 40, **missed** |
| of that, in nodes | 45, 45, 47 | 44, 39, 39 | not recorded, 52, 47 | |
| of that, in the ledger | 52, 58, 55 | 5.4, 5.0, 5.2 | not recorded, 6.8, 7.0 | |
| the wait for 40,000 rows, p50 | 26, 29, 28 | 17, 16, 16 | not recorded, 24, 18 | |
| the same, p99 | 129, 139, 150 | 153, 119, 125 | not recorded, 237, 136 | |
| processor time for 100 rows | 76, 82, 79 | 22, 30, 23 | 33, 35, 30 | 8, **missed** |
| of that, in nodes | 12, 13, 15 | 11, 18, 12 | 18, 20, 16 | |
| the wait for 100 rows, p50 | 17, 19, 18 | 8.2, 8.9, 8.7 | 13, 13, 11 | |
| the same, p99 | 27, 39, 34 | 14, 17, 17 | 26, 23, 24 | |

Most of the gain in processor time is in the ledger. The same cluster spends 6 ms in the time of one visit when it has nothing to do.
This sky is thin. In the bulge, matching a row with a catalog costs a node 0.3 to 0.7 microseconds. [The journal](0431-where-a-visit-s-time-goes.md) says where the rest goes.

```sh
python -m bench.visit_cost --work /var/tmp/bench --scale 0.003 --seconds 8 --lead 3 --seed 341
```

### A night

This is [the benchmark's night](../docs/concepts/benchmark.md) of 1,000 full-size visits in 36 s, with its astronomers, on a hundredth of the sky and three earlier nights.
The two builds took turns, on three seeds. The target is a p99 of 250 ms and a maximum of 1 s.

| seed | build | p50 ms | p99 ms | max ms | a middling visit's commit, ms | stolen | |
|---|---|--:|--:|--:|--:|--:|---|
| 311 | `9d90355` | 35 | 308 | 475 | 8.2 | 4.6% | missed |
| | `9183c3c` | 20 | 127 | 189 | 2.7 | 5.0% | met |
| 312 | `9d90355` | 35 | 873 | 1,085 | 8.2 | 7.5% | missed |
| | `9183c3c` | 22 | **533** | 741 | 3.2 | 7.0% | **missed** |
| 313 | `9d90355` | 30 | 3,680 | 4,084 | 6.0 | 0.0% | missed |
| | `9183c3c` | 22 | 158 | 326 | 2.5 | 0.1% | met |

**This build met the target in two nights of three.** It was faster than the release in all three.

```sh
skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 311
```

To time the release, build commit `3bdc5fa`, which has its servers and a benchmark that sends visits as today's does.

### A camera's small batches

A camera sends 189 batches at once, each of about 55 rows and 110 columns. Each column below is one run, for four minutes at 1,200 batches a second, straight after the sky was loaded.
A full receipt has the counterparts' columns, the nearest rows and the object ids. The processor time includes the load's 100 light curves and 10 queries a second.
The run with full receipts is of commit `f9addaf`, and 2.8% of it was stolen. The other is of `a7dcc68`, with 0.1% stolen.

| | target | full receipts | ids only | |
|---|---|---|---|---|
| failed batches, of 288,036 | none | none | none | met |
| the wait for a visit's slowest detector, p50 | | 126 ms | 72 ms | |
| the same, p99 | 500 ms | **732 ms** | 151 ms | **missed** with full receipts |
| the same, max | 2 s | 1.0 s | 276 ms | met |
| processor time for a batch, in all servers | 4 ms | **5.63 ms** | **4.53 ms** | **missed** |
| the p99 in the last minute, over that in the second | 1.2 | **2.6**, from 343 to 888 ms | 1.13, from 134 to 151 ms | **missed** with full receipts |
| the same for the p50 | 1.2 | 1.02 | 0.99 | met |
| the same for the largest node's memory, without mapped files | 1.2 | **1.39**, to 714 MiB | 1.12, to 667 MiB | **missed** with full receipts |
| the same for the largest gateway's | 1.2 | 0.99, to 311 MiB | 0.93, to 240 MiB | met |

**With full receipts, the p99 met its target only in the second and third minutes.** The cause of the longer waits in the other two has not been found.

```sh
skyweave bench camera --local-nodes 10 --seconds 240 --seed 301
skyweave bench camera --local-nodes 10 --ids-only --seconds 240 --seed 302
```

### A broker and a deep field

Each of [these loads](../docs/concepts/benchmark.md#a-camera-a-broker-and-a-deep-field) ran once, for 60 s. Under 0.1% was stolen.

| `skyweave bench`, with `--local-nodes 10 --seconds 60` | target | measured | |
|---|---|---|---|
| `broker --seed 322` | p99 500 ms | p99 117 ms, max 194; p50 40. A batch takes 108 ms of the servers' processor time | met |
| `deep-field --seed 323` | p99 1 s | 859 ms for the slowest of its 30 visits; p50 391. A visit takes 5.6 s of the servers' processor time | met |

### Higher rates

Each rate was offered once, for 30 s, with only ids in the receipts. The aim is 5,000 batches a second, which **has not been shown.**

| commit | batches a second | columns | answered a second | a visit's p50 and p99 | the largest server, with mapped files | stolen | a p99 of 500 ms |
|---|--:|--:|--:|--:|--:|--:|---|
| `9183c3c` | 2,000 | 110 | 2,000 | 68 ms, 140 ms | 1,380 MiB | 0.0% | met |
| `a7dcc68` | 3,500 | 110 | 3,499 | 86 ms, 683 ms | 2,219 MiB | 0.1% | **missed** |
| `79c2078` | 6,000 | 3 | 3,546 | 22 s, 33 s | 2,861 MiB | 0.4% | **missed** |

At 2,000 a second, a batch took 3.21 ms of the servers' processor time, and at 3,500 it took 3.53. The first of those runs had 45 fields and 18 million reference rows, against 205 fields and 159 million rows in four minutes with ids only.
So it does not show that the rate holds for longer. At 6,000, senders were slowed, and every batch was answered within its timeout of 60 s. How soon the usual waits return afterwards was not measured.

```sh
skyweave bench camera --local-nodes 10 --ids-only --seconds 30 --batches-per-second 2000 --seed 331
skyweave bench camera --local-nodes 10 --ids-only --seconds 30 --batches-per-second 3500 --seed 331
skyweave bench camera --local-nodes 10 --ids-only --seconds 30 --batches-per-second 6000 --columns 3 --seed 132
```

### A catalog's age

At 10 million batches, waits, memory and a gateway's restart should be within 1.2 times those at 100,000. This one run, of commit `79c2078`, went only to a million, and **the p99 and the memory already miss that.**

| | at 100,000 | at a million | ratio |
|---|--:|--:|--:|
| batches of one row a second | 12,885 | 10,768 | |
| a batch's wait, p50, ms | 18.8 | 22.3 | 1.19 |
| the same, p99 | 33.5 | 65.3 | **1.9** |
| the largest node, without mapped files, MiB | 37 | 154 | **4.2** |
| the largest gateway | 102 | 290 | **2.8** |
| a gateway's restart, ms | 496 | 223 | 0.45 |

```sh
skyweave bench age --local-nodes 10 --batches 1000000
```

## On 100 machines

These figures are of commit `c1da266` with the change in `16c7ea3`, on 100 virtual machines of one core and 4 GiB in ten racks: 90 nodes, 5 gateways and 5 members of the ledger, with TLS and tokens.
Four more machines of 8 cores sent the load. Their processors differ by up to two times, and their network is a tunnel that uses the same core.

### The night on the whole sky

The sky has 2.7 billion rows. [The benchmark's night](../docs/concepts/benchmark.md) had other fields each time, and no visit failed.
The first row is of three nights that each followed at least three earlier ones. Every answer was checked, and none was wrong.

| | target | measured | |
|---|---|---|---|
| a visit | p99 250 ms, max 1 s | p99 255, 306 and 264 ms; max 345 to 390; p50 55 to 77 | **missed** |
| the first night after the load | the same | p99 286 ms, max 365. The next two had p99s of 291 and 323 | **missed** |
| a rack falls silent at the peak | p99 500 ms, max 2 s | p99 457 ms, max 690, in one run | met |
| a field's query during the night | p99 2 s | p99 1.6, 2.5 and 2.8 s | **missed** |
| optical with infrared, saved | 10 s | 7.8 s for 673 million pairs, in one run | met |
| margin copies | 5% | 2.4% | met |
| the fullest node, over the mean | 1.25 | 1.04 | met |
| the same night in 9 s | p99 1 s | p99 2.4 s, max 2.8, in one run | **missed** |
| a night on 1,000 machines | p99 500 ms | not run | |
| the busiest node in the saved join, over the mean | 1.25 | not measured on this build. The last one that was had 1.30 to 1.53 | **missed** then |
| a field's first rows, and the count of any field | 0.5 s, and 2 s | not measured on this build | |
| a field of over a million pairs | a million pairs a second | not measured on this build | |

The silent rack had a gateway and the ledger's leader. Its ten processes were paused for the rest of the night.
The release `9d90355` had p99s of 534 to 705 ms on such machines, but with smaller senders, and the two builds have not been run there side by side.

The p99 comes from the run of 120 large visits through the bulge. Each of those waits for every node, and so for the slowest machine.
[The journal](0470-teams-on-a-hundred-machines.md) has the profile.

![Each visit's wait through four nights](../docs/concepts/performance/waits-through-the-night.png)
![Waits against the size of a visit](../docs/concepts/performance/waits-by-size.png)
![The distribution of waits](../docs/concepts/performance/waits-distribution.png)

### The camera on small machines

**These machines take the camera's 1,200 batches a second only if its receipts have ids alone,** and every run missed its target for the p99.
Thirty of the nodes' machines also ran a gateway. Each row is one run, with the light curves and queries. Every answer that came was right, and so was every stored column.

| receipts | batches a second | seconds | batches that failed | a visit's p50 | its p99 | target |
|---|--:|--:|--:|--:|--:|--:|
| ids only | 1,200 | 60 | none | 429 ms | 1.5 s | 500 ms |
| full | 1,200 | 60 | **5,388 of 72,009** | | | 500 ms |
| full, with the leader's rack silent after 12 s | 600 | 30 | none | 449 ms | 2.5 s | 2 s |

In the run with failures, 650 batches were answered each second, and the median batch waited 15 s. Two of the failures were `OutcomeUnknown`, and the rest were refusals.
No node had over 853 MiB without its mapped files.

### To repeat it

Start [a cluster](../docs/operating/cluster.md), and run [these commands](../docs/concepts/benchmark.md#on-many-machines). [bench/results/whole-sky](../bench/results/whole-sky) has the nights' records and the reports.
Its nights 4, 6 and 8 were played for [a comparison](0471-asking-which-node-is-free.md), by senders without the change in `16c7ea3`.

```sh
python -m bench.plots --out docs/concepts/performance bench/results/whole-sky/night-[3579]-*.json.gz
```

## A crowded night

[A flood and a whole-sky join](../docs/concepts/benchmark.md#a-crowded-night) should raise the visits' p99 by at most 1.5 times, and leave small queries
within 2 s. These are three runs of `91b30ee`, of three rounds each, with 16 nodes on one machine of 32 cores and one disk.

| run | quiet p99, ms | crowded p99, ms | ratio | each round's ratio | slowest small query, s |
|---|--:|--:|--:|---|--:|
| first | 101 | 208 | **2.06** | **2.52**, 1.22, **1.70** | 1.83 |
| second | 106 | 150 | 1.42 | 1.41, 1.09, **1.53** | 1.74 |
| third | 124 | 186 | 1.50 | **1.66**, 1.35, **1.73** | 1.37 |

Small queries meet their aim. **The ratio misses in one run of three, and in five rounds of nine.** On another machine, two nights of three had
a p99 near **a second**, when [the virtual disk stalled](0054-garbage-waits-for-a-lull.md). On separate machines, gateways
[need more than one core](0050-a-flood-fills-the-gateways-core.md) to stand a flood.
