# A busy gateway makes larger groups

## The problem

A group costs its gateway as much as six batches, and it costs every other gateway an entry. A visit has 189 batches, so thirty gateways get six or so each. On real machines groups had 7.9 batches at 2,400 a second, and only 10.8 when the gateways were full at 5,000.

A backlog was meant to make groups larger, because only a few may be under way. But a full gateway takes batches in as slowly as it does everything else. So few were ever waiting for a group, and the backlog stood in front of the gateway.

## The rule

A gateway measures the share of the time for which its threads for visits are awake, over about half a second. From 35% on, batches *linger* for company, and at 75% they do so for 200 ms. Several visits to a field then share a group.

They stop lingering once as many are waiting as have lately been at the gateway at once, or 64. Without that, a sender with a few threads would wait for batches that it cannot send until it is answered. And a user's places in the admission would all be taken by batches that linger.
Nor do they linger if fewer than four have lately come at once, or once they are 1 MiB, which costs far more than its group does.

## What to measure

| signal | why not |
|---|---|
| The process's processor time | A small machine is full when the process has about 60% of it, because the network takes the rest. Queries on the low threads count too, and they must not slow visits |
| How long groups take | It rises when a node is far away or a disk is slow, and waiting does not help then |
| How long a batch has waited in its sender | Lingering lengthens that, so a backlog could keep itself going |
| **The time for which the high threads are awake** | It includes whatever took the core from them meanwhile. The runtime counts it already |

The two thresholds are guesses, and `skyweave_gateway_load` shows the measure. A simulation has no load, so its batches never linger.

## On real machines

These had 100 one-core machines with 30 gateways, and were offered 5,000 batches a second for 30 s, once each. The second build lingered for up to 320 ms.
It also had [0940](0940-a-neighbours-log-is-seldom-needed.md), most of [0941](0941-the-leader-works-in-rounds.md) and [0943](0943-following-the-ledger-cheaply.md), and a cheaper intake, so this does not show what lingering gains alone.

| | `09233db1` | `52da9c6a` |
|---|--:|--:|
| answered a second; failed | 3,465; 5% | 4,798; none |
| a visit's p50 and p99, s | infinite | 1.6, 4.2 |
| batches in a group | 10.8 | 12.9 |
| gateways' ms for a batch | 4.39 | 2.62 |
| `read_segments` for a batch | 0.59 | 0.08 |
| the gateways' machines were busy; the leader's | 89%; 95% | 68%; 78% |
| associations that were redone | not noted | 13% |

The target of a p99 of 1 s is missed. Groups grew less than we hoped, for the median batch gathered for only 90 ms.

**320 ms was a wrong guess.** A sender tries a second gateway when a batch takes over 400 ms and is far later than usual. A busy gateway's lingering took batches past that, and one patch at two gateways makes their groups void each other.
So the longest is now 200 ms. That has not been run on real machines. The better cure is for a sender to stay with a gateway that has said that it is busy.

A group that is void is staged again, even if it is settled just as before. Proposing the same staging again would save that, and is not built.

## What it does not do

Batches that trickle in more than 10 ms apart still leave in ones and twos while the gateway has time to spare. We saw groups of 1.7 from a sender that had no core.
