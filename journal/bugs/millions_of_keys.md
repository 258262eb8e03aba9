# Millions of keys were tried, and nothing broke

**Found by** nobody: this is a developer's trial, which showed no bug.

This is a trial and not a bug. It follows up [the limit on records](loads_and_keys_fill_every_gateway.md), which nobody had come near.

A back-up was made by hand with the records of very many empty batches, and restored into a cluster of five nodes and two gateways. Each process had one core, which it shared with others.
Small batches were then sent for a minute, a gateway was killed and started again, and the cluster was backed up. No call failed. Each case was run once, on a build without full optimisation.

| | 3,400,000 keys of 36 bytes | 250,000 keys of 1,024 bytes |
|---|--:|--:|
| the share of the limit | nearly all | 30% |
| restoring | 58 s | 27 s |
| the slowest batch afterwards | 0.7 s | 0.4 s |
| backing up | 14 s | 2 s |
| the most memory that a gateway had | 2.1 GiB | 1.2 GiB |
| the cluster's disks, all together | 3.2 GiB | 3.1 GiB |

**What was not tried.** The longest keys were not taken to the limit. In proportion, a back-up there would take a gateway close to 4 GiB. Nor were the keys sent one by one.
