# A busy gateway turns new patches away

## The problem

On 100 machines at 5,000 batches a second, [a visit's p99 was 4 to 7 s](0980-a-hundred-machines.md), though the mean gateway was a third idle. We read the record of one such run again, batch by batch.

| batches, by their wait | mean wait, ms | outside the attempt that answered | gathering | waiting for a turn | staging |
|---|--:|--:|--:|--:|--:|
| the quicker half | 145 | 12 | 58 | 3 | 30 |
| 90 to 97% | 1,036 | 494 | 169 | 108 | 120 |
| 99 to 99.9% | 2,316 | 1,154 | 220 | 476 | 224 |

We first suspected the senders' windows. But the median batch spent only 20 ms outside even with twenty others of its connection under way. Three things feed one another instead.

1. **[Giving patches away](0951-a-busy-gateway-gives-patches-away.md) came too late.** At that rate a field lasts for about a second. The word came in a receipt, which was late just because the gateway was busy, and by then the patch's next visits were on their way to it.
2. **So senders left by themselves, and a second attempt is not free.** Whichever gateway stores such a batch first voids the other's whole group, which is then associated and staged again. Its other batches become late, and are sent twice too.
3. **Groups of one patch queued, and did not merge.** Each visit's group left after 25 to 400 ms, and then waited for the turn of the one before. Once a group took longer than the gap between visits, that queue only grew.

## The changes

- **A gateway decides at the door.** A batch says how busy its sender's other gateways are on average. A gateway that is 40% busy, and 15 points above that, refuses the first batch of a patch that is new to it, before it reads a row.
  It tells the patch's other senders the same. They go to the patch's next gateway at once, so nothing is stored twice, and the patch's groups stay whole. The third gateway must take it. This replaced the detours in receipts.
- **A late batch stays with a gateway that is working.** Its lateness counts from that gateway's last receipt on the same connection. And while any gateway says that it is 35% busy, the scout leaves after 1.5 s at the soonest, where it was 0.4 s.
  A gateway that gives neither receipts nor answers is left just as soon as before.
- **A visit waits in the gathering for the earlier visit to its patch,** if it asks for objects. It would have waited for its turn anyway, and now the visits that come meanwhile share its group.

## What each gained

These are single runs of `bench camera --local-nodes 5 --gateways 8 --pin --columns 20 --scale 0.01` for 10 s, with a tenth of the readers, and a busy loop on one gateway's core. One build at opt-level 1 had a switch for each change.
The machine's load average was over 100, though these processes had priority. Every answer was right. The runs show causes, and not whether a target is met. A new patch was then turned away from 60% on.

| offered a second | changes | a visit's p50, p99, ms | a batch's p99 | second attempts that senders chose |
|---|---|--:|--:|--:|
| 2,200 | none, and no detours either | 155, 568 | 242 | 118 |
| | all but turning away | 236, 714 | 462 | 87 |
| | all | 158, **301** | 240 | **0** |
| 2,600 | none | 277, 698 | 466 | 694 |
| | all but turning away | 355, 1,255 | 543 | 749 |
| | all but waiting in the gathering | 216, 889 | 375 | 100 |
| | all | **180**, 855 | **264** | 150 |

Turning away gives most of the gain. The last run's p99 is from its first second, when no sender has heard from any gateway. No visit of the other nine seconds took over 300 ms.

## Options that we did not take

| option | why not |
|---|---|
| The refusal names the least busy gateway, as the receipts did | Senders' news is up to two seconds old. By our estimate the idlest of thirty would get three more patches before anyone heard of it, which doubles its load. The patch's own order needs no name |
| Each gateway announces a share of the sky | A detector hears from each of thirty gateways about every 8 s, so a patch's senders would disagree for longer than the field lasts |
| Give a busy gateway 300 ms to answer a late batch's question | Built, and taken out. A silent gateway is then left up to 200 ms later, and so is one that is starved |
| Stage a void group's rows only once | A group that lost a batch to another gateway has other rows, and so could not use its staging. We expect most voids to be of that kind, and removed their cause instead |
