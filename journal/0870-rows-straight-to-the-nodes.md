# Rows straight to the nodes

## The problem

On 47 real machines a camera's gateways filled while the mean node was 30% busy, and a gateway's machine spent nearly 6 ms on a batch ([0770](0770-where-the-time-goes.md)).
Each wide row crosses a gateway's link twice, and those machines pay a core for 45 to 75 MB/s. There are two cures: make the gateway cheaper, or keep the wide rows away from it.
This entry is the second, built far enough to measure. It is not in the product. [The patch](patches/0870-rows-straight-to-the-nodes.patch) keeps its code.

## The design

1. The sender writes the whole batch into a lasting one-way stream to one node, its **depot**, which keeps the packed bytes in memory under a random name.
2. At the same moment it calls the gateway as usual, with that name and only the **narrow** columns: the id, the position, any epoch, motion or error, and whatever its matches name.
3. The gateway admits and checks those, groups the batch, and finds its objects and pairs. The wide rows travel meanwhile.
4. In the place of a log segment it sends the depot an order. That has the batches' names, the column of objects, any new objects, and a blueprint: each column's type, the kinds of value that it has held, and a hash of the narrow rows.
5. The depot checks and fingerprints the whole group a column at a time, sorts it, and makes sure that its narrow columns are those that the gateway matched. It adds the objects, and passes the log segment down a chain to two more nodes.
6. Its answer is the voucher: the holders, which have all synced, and each batch's fingerprint. The gateway then commits and answers as ever.

The result is an ordinary log segment, so flushes, queries, repair and back-ups know nothing of the route.

| question | what I chose | what I set aside, by reasoning and not by trial |
|---|---|---|
| How do batches share a file and a sync? | The gateway's group is the file, and the depot waits to be told what is in it | The node gathers by itself and syncs at once. That takes the copies out of the wait, but needs a second timer, and a file that several entries name |
| How do objects get into the rows? | They come with the order, before anything is written | A second, narrow file beside the wide one. That doubles the files and syncs, and every reader, the flush and repair would have to join the two |
| How does a sender know where to go? | It asks once for a chart. Each gateway has one depot, by its rank among the addresses | The cell's own node, which puts a field on four nodes. A depot for each patch, which cuts groups and needs a link to every node |
| Can delivery and matching overlap? | Yes. The voucher goes from node to gateway, so the sender waits for nothing | A voucher that the sender carries, as for a large visit. That adds a round trip before a batch can join a group |
| Who checks the rows? | The gateway the narrow ones, and the depot all, once for a group | The sender, whose work a node would have to repeat |

## On one machine

One binary played both routes, with TLS, ten nodes, three gateways and the 189 senders on three shared cores. It was built at opt-level 2 without LTO, from a draft of `60d73d73` that treats a camera alike. The patch applies to that commit.
Each run was `skyweave bench camera --batches-per-second 189 --seconds 16 --scale 0.03` without readers, on a new cluster whose data was in memory. The figures are for one batch, on seeds 872, 873 and 874. Every answer and stored column was right, and every batch took the route that was asked for.

| | through the gateway | straight |
|---|--:|--:|
| sender, ms | 2.24, 2.13, 2.35 | 2.33, 2.00, 2.40 |
| **gateways, ms** | **3.22, 2.93, 3.38** | **3.13, 2.48, 3.06** |
| **nodes, ms** | **2.14, 1.84, 2.05** | **2.92, 2.47, 2.98** |
| all servers, with the ledger, ms | 6.15, 5.46, 6.21 | 6.80, 5.62, 6.81 |
| sender's kB out; in | 18; 3 | 19; 3 |
| **gateways' kB out; in** | **22; 23** | **6.5; 8.3** |
| nodes' kB out; in, with flushes | 80 to 95; 94 to 109 | 82; 96 |
| TCP segments out: sender, gateways, nodes | 4.3, 6.7, 5.0 | 5.4, 6.6, 5.9 |
| system calls, likewise (seed 874) | 30, 31, 46 | 33, 32, 56 |
| context switches, likewise | 14, 11, 9 | 15, 12, 16 |
| batches in a group | 7.1, 8.2, 6.6 | 6.7, 8.0, 6.7 |
| nodes' syncs, of which half are for a new file | 1.00, 0.81, 1.03 | 1.03, 0.85, 0.99 |
| a group's files and syncs, before its flush | 3 and 6 | 3 and 6 |
| round trips in turn: sender, objects, first node, copies, leader, followers | 6 | 6 |
| the wait to stage, ms | 16, 16, 17 | 30, 29, 27 |
| the busiest node's use of a core | 5 to 6% | 11 to 12% |
| the senders' sockets | 600 | 1,200 |

Files and round trips are read from the code. The machine was very busy, so trust the counts more than the times: with small groups, the same route's times varied by a third between other runs.
Loopback carries 64 kB in a segment, so it hides what a byte costs a real machine.

**The route takes two thirds of the bytes off the gateways, but only a tenth of their processor time. It gives the nodes more than twice that time.**
One group in 12 to 16 had to wait for a deposit. I did not separate that from the depot's checks in the longer staging, and both now come after the objects are found.

### What I guessed wrongly

- I expected gateways to lose a third of their time. But little of it depends on a row's width: the call, the matches, the entry and the receipt are the same on both routes.
- I expected the work only to move. It grows, for each batch now wakes a second process.
- I first kept deposits decoded, to overlap that too. Nodes then spent 1.2 ms more than on the other route, and 1.0 more once they were kept packed. Other changes came between those runs, so that gain is not shown.
- Three runs passed every check without taking the route at all. The sender had compared its columns with its heading too strictly, and fell back in silence. **Look at the metrics before trusting a run.**

## The question for real machines, written before the run

With 30 nodes, 12 gateways and 5 members of one core each, at 1,200 batches a second and then at 2,400: does taking 30 kB a batch off the gateways' links shorten a visit's p99, or raise the rate that holds?
One machine cannot say, for there the network is nearly free.

**The prediction.** A gateway's machine spends 0.6 to 1.0 ms less on a batch, which is 15 to 25%, and most of that is network. The twelve depots each spend 0.7 ms more, and move at least 34 kB more than a mere holder.
At 1,200 the p50 is the same or up to 15 ms worse, and the p99s differ by less than two seeds do. Visits to the plane, whose batches are largest, gain 20 to 60 ms.
The straight route holds 10 to 25% more load before gateways fill, unless a depot is also one of a field's busy nodes.

So I expect the gateway's route to stay. The straight one would be worth its second path only if it cut the p99 by a quarter on most seeds, or held half as much load again. More gateways buy less than that more simply.

### To run it

Set `SKYWEAVE_STRAIGHT=1` for the senders, and change nothing else. The benchmark then fetches a chart and opens the depots' streams before it starts, so their handshakes are not in its waits. That favours this route.

| metric | on the straight route |
|---|---|
| gateways' `skyweave_straight_batches_total` | at least `skyweave_grouped_batches_total`, since a group that is redone counts again. It is absent on the other route |
| gateways' `skyweave_straight_failures_total` | absent, unless a group fell back |
| nodes' `skyweave_deposits_total` | one for each batch, on as many nodes as there are gateways |
| nodes' `skyweave_assemblies_kept_waiting_total` | the groups whose wide rows came late |

## What it would still need

**Faults**

- Today any failure makes the senders of that group bring their rows through the gateway, and do so for 5 s. No fault was tested.
- A depot is the only copy until the order, and nothing can stand in for it. A dead one costs its gateway's groups up to 10 s, again and again. Gateways would have to name a new depot in their receipts.
- A group now waits for its slowest sender's second connection, for up to 5 s, and one bad batch fails the whole attempt. The depot should name the batches at fault, and the gateway settle the rest again.
- A refused or hedged attempt sends its wide rows again, and the unused deposit stays for 30 s.
- The depot is seldom one of the log's own nodes, so the patch has the steward leave safe log segments alone. That also applies with the switch off.

**Trust**

- Deposits share 512 MiB on a node, and the oldest make way. They are charged to no user, so one user can push out another's. Nor is a deposit tied to its user by more than its random name.
- Admission and the early check of a quota see only the narrow rows and the sender's word.
- Every small sender must reach the nodes, and holds twice the connections.

**Upgrades and reach**

- A depot's fingerprints are meant to equal a gateway's, so that a batch can be sent again by either route. That was not tested.
- There are two new requests to nodes and a new field of `Ingest`. An older gateway would see too few columns and refuse the batch, so a chart must say whether the route is open. Nothing that is stored changes.
- A batch goes through the gateway if its columns are not the catalog's own in order and type, or are not plain numbers, flags or text. So does one that brings a new kind of value, replaces another, or is sent again. Both routes would have to be kept for good.
