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
The threshold was lowered to 40% afterwards, so that a slow gateway has more room when a dense field comes. That step is a guess, and was not measured alone.

With two busy loops and 3,000 a second, that gateway could hardly follow the ledger. The p99 was 6.9 s with none of the changes, 5.2 s with all, and 4.1 s with all but turning away; the last two also had the 300 ms that are rejected below.
**So a gateway that is too starved to refuse promptly is not hidden.** Each of 189 connections still finds that out for itself, and again whenever its shunning ends.

## Five equal gateways, and the tail of four seconds

[The pinned runs at 3,600](0994-the-third-timing.md) had a tail that we could not explain. We made a like one happen with five gateways, no busy loop and no other change to the runs above, for 10 or 12 s. These are a visit's p50 and p99, in ms.

| offered a second | none of the changes | all, as they now are |
|---|---|---|
| 3,000 | 154, 366 | 173, 488 |
| 4,000, twice in turn | 1,660, 5,915 and 418, 1,541 | 479, 2,604 and 284, 824 |
| 4,600, which is past their capacity | 3,199, 8,220 | 11,528, and 46 visits failed |

The last pair is much the worse with the changes. A third run of it, which turned patches away only from 60%, had 2,667 and 7,202. Runs of one build past its capacity differed by over two times, so we do not know whether that is chance.
In case it is not, a backlog's batches are no longer turned away. They run on the low threads, of which the load says nothing.
Two more pairs at 4,600, with that rule and a later build, then had a p99 of 7.7 and 12.4 s, against 13.3 and 6.4 s with none of the changes. None failed. So past the capacity we see neither a gain nor a loss.

**The seconds are most likely spent in the senders' backlog lane.** In the runs that fell behind, the slowest batches spent about nine tenths of their wait outside the attempt that answered. In the first run at 4,000 without the changes, 2,316 batches went as a backlog, and in the second, with a quarter of its p99, 19 did.
By our arithmetic a detector's window holds four to seven batches, which at that rate is about a quarter of a second. After a slow moment its line can become a second old, and [it then counts as behind](0960-two-lanes-in-the-sender.md).
Its batches go to the low threads of gateways that the other detectors keep nearly full, and a visit waits for that one detector. The changes make the slow moments rarer, and do not remove the trap.

We guessed that a gateway's 128 places for one user were the limit. With twice as many, two runs at 4,400 had a p99 of 15 and 16 s, against 12 and 8 s, so they stay.

## Options that we did not take

| option | why not |
|---|---|
| The refusal names the least busy gateway, as the receipts did | Senders' news is up to two seconds old. By our estimate the idlest of thirty would get three more patches before anyone heard of it, which doubles its load. The patch's own order needs no name |
| Each gateway announces a share of the sky | A detector hears from each of thirty gateways about every 8 s, so a patch's senders would disagree for longer than the field lasts |
| Give a busy gateway 300 ms to answer a late batch's question | Built, and taken out. A silent gateway is then left up to 200 ms later, and so is one that is starved |
| Stage a void group's rows only once | A group that lost a batch to another gateway has other rows, and so could not use its staging. We expect most voids to be of that kind, and removed their cause instead |
