# Where the time goes at full size

## The question, written before the run

The release `1bbd0934` misses its waits on small machines: the night by a little, and the camera by far. Before anything is made faster, we want one table that says where the time goes.

1. How far is each wait from the least that this hardware could need?
2. In which phases are the typical request and the slowest hundredth?
3. Are the machines of each role computing, sending, on disk or waiting? Earlier runs gave only how busy they were.
4. Are the last requests last because of a slower machine, more work, a fault, or a wait for others?

One machine cannot answer these. It holds a hundredth of the sky, its loopback is nearly free, and its cores are all alike. The sky needs about 90 disks of 8 GiB, so no smaller cluster than 100 plays the night.
The camera then takes 47 of the same machines, and the rest are given up.

**The prediction.** The night's p99 is 260 to 320 ms, all of it in the bulge, and half of that in the last node's join. Over the whole night nodes are idle for three quarters of the time, and at its peak for under half.
The camera's p99 is 3 to 5 s. Its slowest batches all go through two or three gateways, which are those on the slowest machines.

## The run

It was the release `1bbd0934`, with TLS and tokens, and took 40 core-hours. The machines had one core and 4 GiB. A fixed piece of work took 20 to 41 ms on them, the least round trip was 2 ms, and their network is a tunnel that uses the same core.

- **The night** had 90 nodes in ten racks, 5 gateways, 5 members and four senders of 8 cores. It was played six times on seed 771, with the astronomers, starting a minute after the load of 2.7 billion rows.
- **The camera** had a new cluster of 30 nodes, 12 gateways and 5 members, with three of those senders. It was played for 30 s on each of seeds 772 to 774, with full receipts and the readers. All three collapsed, so seed 775 was then played at half the rate, to see the phases of a healthy batch.

Every answer of those ten runs was checked, and none was wrong. [The reports and the whole tables](../bench/results/where-the-time-goes) are kept, and [bench/README.md](../bench/README.md#where-the-time-goes) says how to make them again.

## The table

| | the night, on 100 machines | the camera, on 47 | the camera at half the rate |
|---|---|---|---|
| **a visit's p99 in each run** | **358, 305, 297, 298, 302 and 258 ms** | **infinite in all three:** 3, 5 and 11% of the batches were refused for good, and 64 to 81% of the visits lost a detector | **2.8 s,** which is the last of 96 |
| the target | 250 ms | 500 ms | |
| **the limit,** counted below | **about 75 ms** | about 80 ms | the same |
| a visit's p50, p90 and last | 59, 142 and 544 ms | | 285 ms, 636 ms and 2.8 s |
| batches answered a second, while they were due | | 554, 511 and 501 of 1,200 | 598 of 600 |
| the limit of that rate | | 14,000 or more | |
| the typical one's largest phases | link 12 ms, copy 9, commit 9, store 7 | 14.5 s of a batch's 16.4 are outside the attempt that succeeded. Then associating, 1.4 s | associating 100 ms, staging 46, matching 41 |
| the slowest 1% | join 127 ms, link 102, copy 35, store 32 | 43 s of 45 are outside that attempt | outside it 562 ms, associating 492, staging 196 |
| nodes: running, on disk, stolen, idle | 26, 1, 1 and 72%. While the slowest 1% waited, 74, 1, 6 and 20% | 42, 1, 3 and 54% | 17, 0, 1 and 82% |
| gateways, likewise | 30, 0, 5 and 66%. Then 51, 0, 11 and 38% | 57, 0, 7 and 37% | 38, 0, 4 and 58%. While the slowest 1% waited, 67, 0, 10 and 23% |
| **why the last were last** | **More work, and then a wait for the slowest of many nodes.** 59 of the slowest 60 were in the bulge | **A wait for others.** A backlog formed in the first second, and then fed itself | **The start.** All of the slowest 1% were due in the first 1.6 s |

### How the limits were counted

**The night.** The p99 is a visit of about 250,000 rows. The senders' counters show 29 bytes out for a row, so that is 7.3 MB. The most that a sender was seen to send in a tenth of a second was at 131 MB/s, which makes 56 ms. Its 6.4 MB of pairs can come back meanwhile.
Spread over 90 nodes, its three copies and pairs take each about 5 ms to move, and its two joins about 3 ms. Four round trips and two syncs add 11 ms. That is 75 ms, so **the night takes four times its limit.**
We did not measure the link alone, and it may be faster. A sender that sent only the positions first could also go below this.

**The camera.** The p99 is a visit to the galactic plane, of 15 MB. If twelve gateways share it evenly, each takes in its part, passes it on once and returns its receipts. That is 3.2 MB, or 43 to 70 ms at the 45 to 75 MB/s that earlier runs found for such machines. The round trips and syncs again add 11.
A model of the least work for a batch took 0.5 ms of processor time and 80 kB of network, which is 2.2 to 3.3 ms on these machines. So 47 cores could take at least 14,000 a second. Those inputs are from earlier measurements, and the sums are estimates.

### Each phase, in milliseconds

Each cell has the p50, p90, p99 and last of that phase alone. A large visit's phases on a node are those of the node that answered last. The camera's are of the batches that were answered, and come from the gateways' logs, for the release's records lack them.

| the night, 6,000 visits | | the camera | at 1,200 a second | at 600 |
|---|---|---|---|---|
| sort, in the sender | 2, 4, 15, 55 | admit | 14, 47, 168, 1,244 | 0, 1, 31, 581 |
| get a route from a gateway | 6, 15, 45, 87 | sort | 0, 2, 6, 193 | 0, 2, 13, 144 |
| link to the node and back | 11, 30, 90, 345 | gather a group, and associate | 494, 2,517, 5,464, 20,928 | 98, 156, 414, 972 |
| restore the keys | 1, 4, 16, 75 | stage | 49, 208, 645, 1,271 | 39, 97, 259, 681 |
| store | 7, 17, 41, 103 | commit | 13, 28, 84, 630 | 10, 22, 67, 222 |
| join | 5, 33, 114, 388 | match | 160, 427, 865, 1,635 | 38, 82, 214, 413 |
| wait for the other copies | 8, 24, 76, 169 | client, link and retries | 14,510, 40,963, 43,157, 46,614 | 17, 49, 401, 2,365 |
| commit | 8, 13, 37, 107 | | | |
| client and retries | 5, 9, 40, 101 | | | |
| **all** | **59, 142, 306, 544** | **a batch** | **16,345, 41,648, 44,307, 49,273** | **223, 391, 1,074, 2,780** |

The load of the sky is the one job that ends machine by machine. Half of its 90 loaders had finished after 134 s, nine in ten after 156, and the last after 185.
Until nine in ten had, their machines were 18% computing, 19% in the kernel, 23% on the network and the rest, 9% stolen and 31% idle.

### What the machines did, in percent

These are from each machine's counters, read ten times a second. The reading itself took 1.4% of a core, which is in "network and the rest".

| | computing | in the kernel | network and the rest | on disk | stolen | idle | the busiest machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| **the night:** nodes | 13 | 4 | 9 | 1 | 1 | 72 | 41 |
| gateways | 12 | 4 | 14 | 0 | 5 | 66 | 41 |
| members | 3 | 2 | 11 | 1 | 0 | 84 | 20 |
| senders | 2 | 1 | 2 | 0 | 1 | 94 | 8 |
| **while its slowest 1% waited:** nodes | 42 | 10 | 22 | 1 | 6 | 20 | 98 |
| gateways | 21 | 5 | 25 | 0 | 11 | 38 | 68 |
| members | 3 | 2 | 12 | 1 | 0 | 82 | 22 |
| senders | 8 | 4 | 7 | 0 | 2 | 79 | 26 |
| **the camera at 1,200:** nodes | 20 | 6 | 16 | 1 | 3 | 54 | 79 |
| gateways | 29 | 6 | 22 | 0 | 7 | 37 | 77 |
| members | 5 | 4 | 22 | 2 | 0 | 67 | 54 |
| **the camera at 600:** nodes | 7 | 3 | 7 | 0 | 1 | 82 | 56 |
| gateways | 19 | 4 | 15 | 0 | 4 | 58 | 62 |
| members | 5 | 3 | 22 | 1 | 5 | 64 | 60 |

Counters cannot tell sending from the kernel's other work. So a seventh night, which was not checked, and the camera at 600 ran under a profiler, on every gateway and member and a fifth of the nodes.

| percent of samples | Skyweave's threads for visits | those that give way: queries and upkeep | sending and receiving, with the tunnel | files and disk | memory, switching and other kernel work | idle |
|---|--:|--:|--:|--:|--:|--:|
| the night: nodes | 3.5 | 10.7 | 2.6 | 3.0 | 6.6 | 73 |
| gateways | 5.2 | 7.6 | 8.8 | 0.7 | 7.3 | 70 |
| the camera at 600: nodes | 2.5 | 3.6 | 2.8 | 1.9 | 3.8 | 85 |
| gateways | 16.1 | 4.0 | 9.2 | 0.8 | 7.0 | 62 |

No role waits for its disk. An idle machine is waiting for a message: between visits in the night, and in the camera's collapse for the few nodes that are full.

## Why the last were last

**The night.** The slowest 60 visits had 226,000 rows at the median. The join was the longest phase in 40 of them, and the link in 17. Size alone does not explain them: the 66 visits of over 100,000 rows outside the bulge had a p50 of 110 ms, and the bulge's had 174.
The run through the bulge brings 5.2 million rows a second. The median node is then 69% busy and the busiest 92%, and a visit's share of the join, which is a few milliseconds of work, takes 127 on its last node.

The slow nodes were not those with slow processors. A node's mean time for a join ran from 4 to 23 ms. Its correlation with the fixed piece of work was 0.03, with the node's bytes 0.33, and with the time that its host stole 0.60.
The five fullest machines each lost 11 to 14% to their hosts. A busy guest may simply be stolen from more, so this does not show which is the cause. No machine failed, but each night had 78 to 139 stand-ins.

**The camera** collapsed in the same three steps each time.

1. In the first three seconds the gateways were 83 to 93% busy, and four to nine of the twelve were full, while no node was. Only about 700 to 900 batches were answered each second.
2. The first visit to the plane came at about 4 s, when batches were already waiting over 2 s. From then on up to six of the 30 nodes were full in each second, and soon no gateway was.
3. The rate fell to between about 200 and 600 a second, with the mean machine half idle. An answered batch cost the nodes 16 to 19 ms against 5.1 at half the rate. They made 8 calls for rows for it against 0.4, and fetched 440 to 570 rows against 81.

The first step is there at half the rate too. The gateways were 91% and 76% busy in the first two seconds, and about 40% from the fourth. That run's worst visit in each later quarter took 699, 530 and 659 ms.
The likely cause is that 189 detectors each open connections to twelve gateways just then. We did not profile those seconds apart, so that is a guess.

## What I predicted wrongly

The night came out nearly as predicted, but its first p99 was above my range, and the join is a third of the slowest waits and not half. The link is nearly as large.
The camera was far worse than I had predicted, and for another reason. Nearly all the gateways fill at the start, whatever their speed, and it is nodes that stay full. Two earlier runs of this build on 47 such machines had p99s of 3.1 and 5.3 s, and three more did not end in time and left no record. These three are probably what those were like.

## What to do about it

1. **The camera's machines mostly wait, so change how they coordinate.** A backlog must not make nodes fetch more rows, and a start must not cost two seconds of every gateway. Until then, no gain in a batch's cost will show at 1,200 a second.
2. **A healthy batch is slow too.** Its 223 ms are nearly three times the limit for the largest visit, on machines that are mostly idle. Gathering and associating take 100 of them.
3. **The night's nodes are busy at its peak, so give each less to do.** Three quarters of the time in Skyweave's own code on a node is queries and upkeep, over the whole night. Those threads give way, but the interrupts and the tunnel's work for them do not. A third of a node's core is kernel and network at the peak, so fewer messages and bytes would cut both the link and the queue before the join.
