# What the first fixes cost a visit

## The question

Five of the latest bug fixes lie on a visit's path. An entry is decoded before it is appended, admission checks the matches, each group match has a timer, a lone batch no longer waits for a crowd, and filters are bound and guarded.
We timed them together, by comparing `5727d02d` (old) with `a75f9674` (new). The two are 88 commits apart, so no difference can be assigned to one fix.

## The runs

```sh
make tools
cargo build --workspace --release --locked --bin skyweave
target/release/skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 311
target/release/skyweave bench camera --local-nodes 10 --seconds 30 --seed 301
```

We used one virtual machine with 32 otherwise idle AMD EPYC cores and 128 GiB of memory. Old and new ran alternately, three times each and with no warm-up, in the order of the tables.
The machine's host had other tenants, and **the third old run was disturbed**: its cores waited 948 s in all for the host's, against 1 to 11 s in the other runs. We show it, but do not compare with it.

In every run, no visit or batch failed, and all the checked answers were right.

A night has 1,000 visits. Waits are in milliseconds, and processor time is in seconds for a million detections.

| run | visits' p50 | p99 | max | processor time of nodes and gateways | of the ledger | small queries' p99 |
|---|--:|--:|--:|--:|--:|--:|
| old 1 | 28.2 | 12,765.7 | 13,319.5 | 4.48 | 0.13 | 2,041.3 |
| new 1 | 27.7 | 9,019.3 | 9,631.1 | 2.78 | 0.16 | 120.0 |
| old 2 | 19.3 | 5,218.5 | 5,649.5 | 2.09 | 0.13 | 1,360.0 |
| new 2 | 20.3 | 8,057.1 | 8,495.4 | 2.37 | 0.15 | 114.2 |
| old 3, disturbed | 134.8 | 13,624.7 | 14,535.6 | 4.32 | 0.19 | 1,898.4 |
| new 3 | 18.3 | 5,161.5 | 6,119.0 | 1.91 | 0.13 | 113.5 |

The camera sends 191 visits in 36,099 batches, and a visit waits for its slowest detector. Waits are in milliseconds, and so is the processor time for a batch.

| run | visits' p50 | p99 | max | batches answered a second | processor time of nodes | of gateways | of the ledger | of all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| old 1 | 141.8 | 518.7 | 521.5 | 1,200 | 3.61 | 2.12 | 0.23 | 5.96 |
| new 1 | 123.1 | 1,374.2 | 1,439.8 | 1,151 | 3.48 | 2.06 | 0.29 | 5.84 |
| old 2 | 171.3 | 1,136.3 | 1,151.9 | 1,168 | 3.56 | 2.06 | 0.22 | 5.85 |
| new 2 | 143.8 | 644.6 | 696.3 | 1,201 | 3.61 | 2.19 | 0.32 | 6.12 |
| old 3, disturbed | 785.7 | 6,217.5 | 6,221.2 | 1,202 | 5.59 | 3.01 | 0.35 | 8.95 |
| new 3 | 119.9 | 8,223.1 | 8,293.7 | 1,003 | 3.71 | 2.14 | 0.31 | 6.16 |

## What they show

**The median visit is not measurably slower.** It took 18 to 28 ms in the new nights and 19 to 28 ms in the old. The camera's took 120 to 144 ms, against 142 to 171 ms.

**The ledger works about a third more under the camera.** It spent 0.29 to 0.32 ms on a batch, against 0.22 to 0.23 ms, which adds a little over 1% to all the servers' time. Decoding each entry is a likely cause, but we did not profile it. The ranges for all servers together overlap.

The night's small queries had a p99 of at most 120 ms in every new run, and of at least 1,360 ms in every old one. We do not know which change did that.

## What they cannot show

**These runs neither show nor rule out a cost to the slowest visits.** The camera's worst p99, 8.2 s, came from the new build, in a run whose cores hardly waited for the host. We do not know why, and it needs more runs.

The night's p99 was over 5 s in every run of both builds. Its slowest visits spent their time sorting and staging in some runs, and storing and copying in others. All ten nodes shared one machine, and we did not measure its disk, so these tails do not predict a real cluster's.

With two undisturbed old runs and three new ones, a cost of a few percent would go unseen. The night's processor time varied twofold between runs of the old build alone.
