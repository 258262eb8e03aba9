# A slow call is not repeated on a node that is just as slow

## The problem

Nights on a busy host had p99s of up to 25 s, and one had 8,680 copies on stand-ins. We suspected a loop: a slow disk causes repeats, and the repeats slow the disk.

The code allowed it. A sender tries all three stops of an order, and each of those tries every stand-in for two more copies, so three writes could become 21.
The bar for repeating a call rises, but only to a second. After three seconds the sender gave the visit to a gateway, which then asked one more node every second.

To see it at will, we made ten nodes share one pretended disk, on which each sync takes its turn and lasts 1 ms. A night of 420 visits in 15 s, of a tenth of the usual size, kept that disk a third busy.
Two seconds in, the disk stood still for four seconds.

| | syncs | stand-ins | p50 ms | p99 ms | max ms |
|---|--:|--:|--:|--:|--:|
| no stall | 4,943 | 0 | 32 | 66 | 87 |
| before | 15,515, 15,559, 15,473 | 3,137, 3,134, 3,068 | 4,080, 4,061, 4,059 | 8,086, 8,112, 8,254 | 13,788, 10,621, 13,266 |
| after | 6,754, 7,337, 7,109 | 406, 572, 574 | 659, 965, 856 | 4,705, 4,619, 4,635 | 6,110, 6,021, 5,867 |

The two builds took turns, and every answer was right. Before, the disk had not caught up when the night ended.

## The options

| option | what happened |
|---|---|
| A budget of repeats | Not built. One stuck node would use it up, and visits would then wait for that node. |
| A higher limit for the bar | Not built. After a stall, a really slow node would be waited for until the bar had come down. |
| Repeat a call only if some candidate may do better | Chosen. |

A caller counts its late calls to each peer. While every candidate has one too, a call that is merely slow is not repeated, for up to 10 s. One slow node is overtaken as quickly as before, and so is a silent one.
Senders, nodes and gateways share this rule. A sender also goes on waiting for its nodes while its orders still end one by one, or while too few disks are well for a gateway to do better.

## Threads and syncs

We looked for a lack of any bound on the threads that wait for a disk. A node allows 64 for each priority. Ten nodes on one disk could therefore have 640 writes of visits waiting, and the loop kept them all busy.
That may explain a load average of 2,500 in a run of several clusters, but we did not reproduce it. The bound stays.

A pack takes one sync for its bytes and one for its folder. A writer now skips the second if another writer's began after its own file was created, and has ended. The figures above are without that.
With it there were 6,678, 7,009 and 7,477 syncs, and p99s of 4,689, 5,381 and 6,080 ms, on a machine that also ran other measurements. **So it gained nothing here.**
The pretended disk serves syncs in order, and a later one then never ends before the writer's own. It can help only on a disk that finishes several together, and we have not shown that it does.
We first meant writers to wait for each other's sync. But the one that syncs may be a thread of low priority, and a visit would then wait until the core was idle.

## Choosing stand-ins

Both routes now choose nodes through one `Chooser`, with one order of preference. It still has two methods, because a gateway picks a stand-in once it knows who is slow, and an order must name them beforehand.
A node no longer works anything out: it asks the candidates that its order lists, in turn.
