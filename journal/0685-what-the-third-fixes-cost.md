# What the third fixes cost a visit

## The question

In entry 0625 the camera's median visit had doubled, and 149 commits have followed. We repeated its runs, comparing the same `5727d02d` (old) with `e665542e` (new), and added a short run of a broker on an embedded store.
The two are 328 commits apart, so no difference can be assigned to one fix. `crates/bench` is the same in both.

## The runs

```sh
make tools
cargo build --workspace --release --locked --bin skyweave
target/release/skyweave bench night --local-nodes 10 --scale 0.01 --detection-scale 1 --seed 311
target/release/skyweave bench camera --local-nodes 10 --seconds 30 --seed 301
target/release/skyweave bench broker --store "$(mktemp -d)/sky" --scale 0.1 --seconds 15
```

We used one virtual machine with 32 otherwise idle AMD EPYC cores and 128 GiB of memory. Old and new ran alternately, three times each and with no warm-up, in the order of the tables. There were no other runs.
The machine's host had other tenants, and the first table gives how long its cores waited for the host's, over all three loads. No visit, batch or query failed, and all the checked answers were right.

A night has 1,000 visits, and the broker sends 300 batches. Their waits are in milliseconds. The night's processor time is in seconds for a million detections.

| run | waited for the host, s | night's p50 | p99 | max | processor time of nodes and gateways | of the ledger | small queries' p99 | broker's p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old 1 | 34 | 28.8 | 6,892.8 | 7,839.0 | 3.88 | 0.14 | 121.1 | 23.6 | 80.9 |
| new 1 | 19 | 24.4 | 4,735.1 | 5,409.4 | 2.59 | 0.17 | 156.6 | 25.3 | 85.3 |
| old 2 | 18 | 21.9 | 1,726.6 | 1,938.8 | 2.11 | 0.15 | 58.5 | 29.4 | 108.8 |
| new 2 | 4 | 29.0 | 10,907.0 | 11,394.8 | 2.86 | 0.18 | 101.9 | 22.7 | 71.1 |
| old 3 | 6 | 19.7 | 181.0 | 293.0 | 1.98 | 0.15 | 55.4 | 25.5 | 74.7 |
| new 3 | 6 | 18.0 | 124.4 | 237.1 | 1.86 | 0.14 | 59.6 | 16.1 | 50.6 |

The camera sends 191 visits in 36,099 batches, and a visit waits for its slowest detector. Waits are in milliseconds, and so is the processor time for a batch.

| run | visits' p50 | p99 | max | second quarter's p50 | batches answered a second | processor time of nodes | of gateways | of the ledger | of all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old 1 | 150.9 | 1,046.1 | 1,136.2 | 116.9 | 1,188 | 3.87 | 2.28 | 0.26 | 6.40 |
| new 1 | 177.1 | 4,018.5 | 4,038.2 | 2,165.6 | 1,201 | 4.60 | 2.69 | 0.42 | 7.71 |
| old 2 | 193.2 | 4,803.5 | 4,819.9 | 2,607.3 | 1,202 | 4.66 | 2.59 | 0.31 | 7.55 |
| new 2 | 125.8 | 1,511.4 | 1,670.1 | 113.1 | 1,156 | 3.94 | 2.44 | 0.35 | 6.73 |
| old 3 | 123.0 | 695.4 | 845.8 | 113.4 | 1,173 | 3.75 | 2.21 | 0.26 | 6.22 |
| new 3 | 133.3 | 4,231.7 | 4,335.2 | 2,117.2 | 1,202 | 4.07 | 2.37 | 0.35 | 6.78 |

## What they show

**The camera's doubled median did not recur.** Its median visit took 126 to 177 ms in the new runs, against 123 to 193 ms in the old. In entry 0625 the new runs took 250 to 328 ms.

**The camera's stall did recur, and the old build has it too.** In two new runs and one old, the median visit of the second quarter took over 2 s, and that of the last two quarters under 120 ms.
In those three runs the nodes had 1.02 to 1.13 calls for each batch, against 0.81 to 0.89 in the others. So the added calls that entry 0625 saw go here with the stall, and not with the build.

**The ledger still works about a third more under the camera**, as in both earlier entries. It spent 0.35 to 0.42 ms on a batch, against 0.26 to 0.31 ms. All the servers together took 6% more by the medians, but those ranges overlap.

**Neither the night's median visit nor the broker's median batch is measurably slower.** The visit took 18 to 29 ms, against 20 to 29 ms, and the batch 16 to 25 ms, against 24 to 29 ms.

## What they cannot show

**They neither show nor rule out a cost to the slowest visits.** The camera's p99 was 1.5 to 4.2 s, against 0.7 to 4.8 s, and its middle run was the worse in the new build, at 4.0 s against 1.0 s.
The worst night, with a p99 of 10.9 s, was a new one whose cores hardly waited for the host. The small queries' p99 was higher in each new run than in the old run before it, though the ranges overlap.

Three runs cannot tell whether the new build stalls more often, or reveal a cost of a few percent. The new build always ran after the old, and the camera always ran straight after a night.
We did not profile the stall or measure the disk, which all ten nodes shared, so these tails do not predict a real cluster's. No run had a fault put into it, and the camera ran for only 30 s and the broker for 15.
