# A busy gateway makes larger groups

## The problem

A group costs its gateway as much as six batches, and it costs every other gateway an entry. A visit has 189 batches, so thirty gateways get six or so each. On real machines groups had 7.9 batches at 2,400 a second, and only 10.8 when the gateways were full at 5,000.

A backlog was meant to make groups larger, because only a few may be under way. But a full gateway takes batches in as slowly as it does everything else. So few were ever waiting for a group, and the backlog stood in front of the gateway.

## The rule

A gateway measures the share of the time for which its threads for visits are awake, over about half a second. From 35% on, batches *linger* for company, and at 75% they do so for 320 ms. Several visits to a field then share a group.

They stop lingering once as many are waiting as have lately been at the gateway at once, or 64. Without that, a sender with a few threads would wait for batches that it cannot send until it is answered. And a user's places in the admission would all be taken by batches that linger.

## What to measure

| signal | why not |
|---|---|
| The process's processor time | A small machine is full when the process has about 60% of it, because the network takes the rest. Queries on the low threads count too, and they must not slow visits |
| How long groups take | It rises when a node is far away or a disk is slow, and waiting does not help then |
| How long a batch has waited in its sender | Lingering lengthens that, so a backlog could keep itself going |
| **The time for which the high threads are awake** | It includes whatever took the core from them meanwhile. The runtime counts it already |

The two thresholds are guesses, and `skyweave_gateway_load` shows the measure. A simulation has no load, so its batches never linger.

## What it does not do

Batches that trickle in more than 10 ms apart still leave in ones and twos while the gateway has time to spare. We saw groups of 1.7 from a sender that had no core.
