# Slowness multiplied a small batch's calls on ninety nodes

## The problem

[On 90 nodes and 35 gateways the camera collapsed](0290-a-hundred-machines.md), with 78 calls to nodes for each batch that was answered. We played the same layout as 130 processes on 16 shared cores.
**We removed several ways in which slowness made more work, but have not shown that the collapse is cured.**

## What we changed

We found these by reading the code. None was measured alone.

| before | now |
|---|---|
| A log segment went to the nodes of a row drawn at random. Where cells are small, a longer tail therefore had more holders, and a light curve or a flush called each. Ten nodes hide that, for they allow only nine calls | All log segments of a cell of order 5 have the same holders. In a test with 40 of them on 26 nodes, a light curve makes at most one fetch, and so does each node of a flush |
| When a holder was silent for 400 ms, its call was dropped, and each log segment was asked for alone, of up to three nodes | The whole call is raced among the holders |
| When a group's match was overdue, its call was dropped, and each unit was sent alone, to up to four nodes | The call goes on, and its share is also sent to as few other holders as possible. Units go alone only if those are overdue too |
| Every gateway looked up every key on the same node, and began another search each 25 ms however slow that was | Searches use all three holders, and gather as groups do, with gaps of up to 400 ms |
| A batch that was refused as an overload forgot its patch, so that groups became scattered | A patch's batches move on to the same next gateways |
| A crowd was awaited for 1 ms for each batch | That stretches to 3 ms while batches keep coming, within the same 31 ms. It made no difference to the size of groups below |

## The runs

Each was played once, with `--scale 0.5 --seed 211`, beside other work. "Old" is a release build of `9183c3c`, and "new" is a development build, so compare only the counts. No answer was wrong.

| build | batches a second, receipts | load average | answered a second | in a group | calls to nodes, and to gateways, for each answered | rows fetched for each |
|---|---|--:|--:|--:|--:|--:|
| old | 1,200, ids | 990 | 1 | 5.8 | 667, 499 | 13,353 |
| old | 200, ids | about 35 | all | 3.8 | 7.0, 1.5 | 16 |
| new | 200, ids | about 35 | all | 3.8 | 7.0, 1.5 | 11 |
| new | 200, full | not noted | all | 3.6 | 8.0, 3.0 | 93 |
| new, with patches twice as wide | 200, full | 200 | 138, none failed | 4.1 | 13, 13 | 112 |
| the same again | 200, full | 240 | 61, a third failed | 3.1 | 42, 49 | 267 |

- The runs at 200 a second had four or five fields with few reference rows, and so large cells. The first change can gain little there.
- Each gateway greets about 30 nodes a second, which makes about 1,050 calls a second in all. That is five of the seven calls above, so a healthy batch costs about two.
- Calls for each *answered* batch exaggerate a collapse, because the divisor falls. In the first run nodes had 242,000 calls, but there were only 218 groups and 8,100 units.
- Wider patches should halve the groups. Both their runs were starved of processor time, partly by our own tests, so they say nothing about that. The change is on the branch `wide-patches-trial`.

## What is left

1. **A starved cluster still collapses.** In the last run, gateways had 102,000 calls for 3,024 batches. We did not count them by kind, and suspect pings. Each of 189 connections judges the gateways by itself,
   so one patch's batches can end up on several. Associations were then redone 462 times for 666 groups, where the healthy run had 45 for 836.
2. **A visit makes 50 groups on about 20 patches.** A gateway expects as many batches as it lately had at once, but a patch brings anything from 1 to 17. At the full rate that may be 320 entries a second,
   each read by 35 gateways from a ledger whose members have one core. We have not measured the ledger under that load.
3. Where cells are small, each cell's node still fetches the group's own log segment to match it. The holders could answer that part of the match instead. That is not built.
