# At their full length, the loads miss most of their targets

## The problem

[The camera met its wait](0122-the-camera-at-its-full-rate.md) in runs of 16 s, but its target is for four minutes. We also lacked full receipts at that rate,
the broker and the deep field for a whole minute, and the night's own p99 beside the release's. This entry has every run that we made to fill those gaps. None was repeated, and none was profiled.

## Method

These are release builds of `79c2078`, and of `3bdc5fa` for the servers of `9d90355`. Each run started its own cluster of ten nodes with TLS, and had the usual timeout of 60 s.
They ran in the order below, on a new virtual machine with 32 cores of an AMD EPYC, 128 GiB and one disk. [Performance](0761-figures-from-before-0-5.md#on-one-machine) has the commands.
In every run that ended, no call failed and no answer was wrong.

- **The machine ran nothing else, but its host was not quiet.** "Stolen" below is the time that the cores waited for the host's, as a share of 32 cores.
  It is known only for a whole run, with its loading and checking, so we cannot lay it against single waits.
- Memory is that of the largest process of a role, in MiB, without mapped files. "Resident" includes them, and is the most that `ps` showed in samples 2 s apart.
- At this commit, `.cargo/config.toml` builds the consensus crate at `opt-level = 2` with debug assertions, even for a release. We left that as it was.

## The camera for four minutes

This was the machine's first run, with seed 101 and ids only. It had 288,036 batches on 208 fields, over 197 million reference rows. 5.7% was stolen.

| minute | a visit's p50, ms | p99 | max | a node's memory | a gateway's |
|---|--:|--:|--:|--:|--:|
| 1 | 84 | 1,429 | 2,729 | 537 | 504 |
| 2 | 89 | 315 | 397 | 688 | 518 |
| 3 | 126 | 3,057 | 3,316 | 1,002 | 596 |
| 4 | 156 | 8,687 | 9,153 | 1,472 | 477 |
| all | 103 | 7,339 | 9,153 | | |

- The growth of a node's memory did not slow: it was 151, 314 and then 470 MiB a minute. One node had 7,306 MiB resident.
- Light curves had a p50 of 22 ms and a p99 of 17 s. The four kinds of query had p99s of 3.8 to 13 s.
- The sender was held up too. Batches left late by 940 ms at p99 and 5.6 s at most, which counts in their waits. It had 17 GiB resident.
- The run took 66 GiB of the 75 that were free on the disk. The benchmark's page says 45 GB.

## What a batch cost

| load | answered a second | ms in nodes, gateways, ledger | batches in a group | calls to gateways | rows that nodes fetched |
|---|--:|--:|--:|--:|--:|
| camera, for four minutes | 1,200 | 4.20, 3.81, 0.34 | 25 | 1.74 | 887 |
| camera at 2,000 a second | 1,083 | 9.06, 7.06, 0.68 | 20 | 3.78 | 4,522 |
| camera at 6,000, with 3 columns | 3,546 | 2.48, 2.23, 0.26 | 36 | 6.01 | 2,813 |
| broker | 20 | 349, 78, 14 | 1.1 | 1.56 | 0 |
| deep field | 0.5 | 36,182, 1,237, 280 | | 26.8 | |

In the earlier runs of 16 s, a camera's batch cost 5.7 ms and nodes fetched about 200 rows for it. The rows fetched rise with the backlog, which fits the finding there
that reading the tail gets dearer just when the cluster is behind. That is the first place to look, but these runs do not show that it is the cause.

## The night

The sky was at a hundredth, with three earlier nights of full size. A commit's time is the mean for the middle tenth of the visits, and for the slowest 1%.

| seed | build | p50, p99, max in ms | commit, ms | CPU s a million detections: nodes and gateways, ledger | a small query's p50, p99 | stand-ins | stolen |
|---|---|--:|--:|--:|--:|--:|--:|
| 111 | old | 33.5, 137, 161 | 7.4, 33.7 | 2.34, 1.45 | 29, 88 | 0 | 4.1% |
| 111 | new | 15.6, 84, 114 | 2.0, 4.1 | 1.85, 0.13 | 12, 61 | 0 | 1.2% |
| 112 | old | 25.0, 141, 222 | 5.2, 27.1 | 2.16, 1.18 | 22, 70 | 0 | 0.1% |
| 112 | new | 59.3, 3,746, 4,178 | 9.8, 546 | 4.13, 0.30 | 37, 354 | 61 | 11.5% |
| 113 | old | 363, 14,787, 16,377 | 213, 1,154 | 6.88, 1.52 | 335, 14,982 | 931 | 20.3% |
| 113 | new | 4,959, 24,716, 25,257 | 219, 49.5 | 8.81, 0.29 | 68, 490 | 8,680 | 15.5% |

Among the first three runs, the new build is the faster, and its commit takes under two fifths as long as either of the old. That rests on one night of the new build.
In the other two pairs it was the slower, so **that the night is no slower has not been shown.**

The last pair is not explained by the host alone. The new build had less stolen, and its median wait was 14 times as long. Its middling visit spent 2.5 s in storing and 2.1 s in copying,
against 42 and 38 ms, while its queries stayed fast. That may be the one disk, or the many stand-ins may have fed the overload. We did not find out which.

### The nights of b5c105e

These were played earlier, alternately, on the same kind of machine, with seed 7 and no earlier nights. Two nights of three stalled on each build, in storing and copying too.
A visit's time is the mean from its sorting to its commit.

| milliseconds | `9d90355` | `b5c105e` |
|---|---|---|
| a visit in the middle tenth | 22, 26, 36 | 18, 16, 18 |
| a visit in the slowest 1% | 327, 6,190, 6,069 | 2,599, 125, 2,212 |
| a small query, p50 | 26, 28, 35 | 13, 12, 14 |
| the same, p99 | 101, 7,523, 4,462 | 79, 79, 78 |
| a count of a field, p50 | 19, 20, 27 | 8.6, 7.9, 8.3 |

## Full receipts, and overloads

| load | seed | p50, p99, max in ms | each quarter's p99 | resident: a node, a gateway, the sender | stolen |
|---|--:|--:|--:|--:|--:|
| camera with full receipts, 60 s | 121 | aborted | | 3,019, 766, 10,096 | 10.4% |
| broker, 60 s | 122 | 264, 799, 998 | 478, 458, 827, 876 ms | 744, 470, 737 | 0.7% |
| deep field, 60 s | 123 | 4,239, 5,049, 5,049 | 5.0, 5.0, 4.8, 4.8 s | 3,650, 754, 6,648 | 1.4% |
| camera at 2,000, ids only, 30 s | 131 | 26,012, 35,076, 37,100 | 24, 37, 36, 32 s | 2,894, 926, 12,478 | 3.8% |
| the same at 6,000, with 3 columns | 132 | 21,740, 32,527, 34,802 | 13, 34, 33, 27 s | 2,861, 908, 9,116 | 0.4% |

- **With full receipts, the benchmark's own process aborted,** with "failed to set up alternative stack guard page: Cannot allocate memory". It starts a thread for each call under way.
  We take it that calls piled up until it reached `vm.max_map_count`, which was 65,530. If so, the cluster was far behind. That run's answers were not checked.
- **The broker seems to have become slower.** [The old servers](0065-the-loads-of-real-pipelines.md) had p99s of 60 to 78 ms, at 68 to 104 ms a batch in the nodes.
  Those were short runs on other seeds and sparse fields, with the columns read by a second call. But here even the first quarter had a median of 219 ms. The two have not been run side by side.
- The deep field keeps 18 cores busy in the nodes. It costs about what it did on the old servers, which was 28 to 52 s a visit.
- The overloads gave no errors of any kind, so they do not show what a sender is told when its time runs out. The benchmark keeps at most 8,192 batches under way,
  and the others left late, by 12 s and 5 s at the median. Neither run had a quiet period afterwards, in which to see the usual waits return.

## Age

A million batches of one row took 111 s, with random keys and 256 at once. Almost nothing was stolen. [Performance](0761-figures-from-before-0-5.md#a-catalogs-age) has the waits and the memory.

| | at 100,000 | at a million |
|---|--:|--:|
| a resend of an old batch, p50 and p99 in ms | 1.8, 3.8 | 6.2, 10.0 |
| ms for a batch in nodes and gateways | 0.86 | 1.09 |
| calls for a batch to look up keys | 0 | 0.089 |
| the last checkpoint, kB | 0 | 5,884 |

At 100,000 the cluster had made no checkpoint, and needed no call to look up a key. So some of the growth may be a step and not a slope. A run to 10 million would tell, and was not made.

## What we guessed wrong

We took a p99 of 190 ms over 16 s to mean that the camera's wait was met. Over four minutes, only the second minute met it.
We also took a machine that runs nothing else for a quiet one. Record the stolen time beside every figure, and next time for each second.
