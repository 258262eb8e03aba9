# What the later fixes cost a visit

## The question

Entry 0560 timed the first bug fixes, and 91 commits have followed. We repeated its runs, comparing the same `5727d02d` (old) with `32bab973` (new).
The two are 179 commits apart, the first fixes included, so no difference can be assigned to one fix. `crates/bench` is the same in both.

## The runs

```sh
make tools
cargo build --workspace --release --locked --bin skyweave
target/release/skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 311
target/release/skyweave bench camera --local-nodes 10 --seconds 30 --seed 301
```

We used one virtual machine with 32 otherwise idle AMD EPYC cores and 128 GiB of memory. Old and new ran alternately, three times each and with no warm-up, in the order of the tables. There were no other runs.
The machine's host had other tenants. In the order of the runs, its cores waited 6, 63, 18, 10, 21 and 21 s in all for the host's, so **the first new run was the most disturbed**.

In every run, no visit, batch or query failed, and all the checked answers were right.

A night has 1,000 visits. Waits are in milliseconds, and processor time is in seconds for a million detections.

| run | visits' p50 | p99 | max | processor time of nodes and gateways | of the ledger | small queries' p99 |
|---|--:|--:|--:|--:|--:|--:|
| old 1 | 20.8 | 211.6 | 387.4 | 2.47 | 0.12 | 71.5 |
| new 1 | 18.6 | 143.2 | 214.3 | 1.91 | 0.15 | 59.9 |
| old 2 | 19.7 | 6,482.6 | 7,322.3 | 2.25 | 0.14 | 60.7 |
| new 2 | 24.3 | 9,629.0 | 10,243.4 | 2.52 | 0.14 | 126.8 |
| old 3 | 27.2 | 9,424.4 | 10,156.0 | 2.83 | 0.15 | 83.7 |
| new 3 | 19.5 | 6,701.1 | 7,307.6 | 2.15 | 0.14 | 110.3 |

The camera sends 191 visits in 36,099 batches, and a visit waits for its slowest detector. Waits are in milliseconds, and so is the processor time for a batch.

| run | visits' p50 | p99 | max | batches answered a second | processor time of nodes | of gateways | of the ledger | of all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| old 1 | 112.3 | 431.8 | 508.9 | 1,201 | 3.55 | 2.04 | 0.24 | 5.83 |
| new 1 | 327.7 | 7,167.4 | 7,179.0 | 1,202 | 4.99 | 2.60 | 0.39 | 7.98 |
| old 2 | 148.1 | 1,162.9 | 1,236.3 | 1,171 | 3.67 | 2.12 | 0.23 | 6.02 |
| new 2 | 257.2 | 1,730.9 | 1,734.2 | 1,160 | 4.09 | 2.31 | 0.34 | 6.75 |
| old 3 | 112.2 | 516.4 | 673.1 | 1,192 | 3.55 | 2.08 | 0.24 | 5.86 |
| new 3 | 250.4 | 3,713.7 | 3,724.1 | 1,202 | 3.98 | 2.23 | 0.31 | 6.52 |

## What they show

**The camera was slower in every new run than in any old one.** Its median visit took 250 to 328 ms, against 112 to 148 ms, which is about twice as long. Its p99 was 1.7 to 7.2 s, against 0.4 to 1.2 s.
Waiting for the host's cores does not explain this, since the second and third new runs waited no longer than the old runs before them. Both builds answered about as many batches a second.

**A camera's batch takes more processor time:** 15% more by the medians, and 37%, 12% and 11% more than in the old run before each. Most of the increase is in the nodes.
For each batch they also had 1.04 to 1.42 calls, against 0.77 to 0.89, and fetched 517 to 1,435 rows, against 205 to 357.

**The night's median visit is not measurably slower.** It took 19 to 24 ms, against 20 to 27 ms. The ranges of the night's processor time overlap too.

The gain in small queries that entry 0560 saw did not recur. The same old build now had a p99 of 61 to 84 ms, where it then had at least 1,360 ms, so that gain should not be credited to a fix.

## What they cannot show

**They do not show why the camera is slower.** We did not profile it, and the added calls and fetches may be a cause of the waits or a result.
In entry 0560, `a75f9674` had a median of 120 to 144 ms, which points to the 91 later commits. But that was another occasion, we did not run that build again, and it too had a p99 of 8.2 s once.

Nor do three runs settle the size of the cost. The waits were uneven: in the first new run, the four quarters had medians of 582, 5,512, 120 and 114 ms, and the last two are like the old build's. The new build also always ran after the old.

**They neither show nor rule out a cost to the night's slowest visits.** Each build had a p99 of at most 212 ms in its first run, and of over 6 s in its other two.
All ten nodes shared one machine, and we did not measure its disk, so neither load's tails predict a real cluster's. No run had a fault put into it, and the camera ran for only 30 s.

## A later check

The slowdown did not recur when the camera ran alone on `135323f2`, on another occasion. Its p50 was 112.8, 110.1 and 113.8 ms, and its p99 was 412, 467 and 501 ms. The old build was not run beside it.
