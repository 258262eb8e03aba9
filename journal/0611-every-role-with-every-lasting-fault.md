# Every role with every lasting fault

## The problem

The cluster survived clean deaths, but testers found many stalls beside a machine that was alive and useless. No test showed that healing goes on while such a fault lasts.

## The test

`tests/audit/lasting` has 62 trials: 31 pairs of a role and a fault, each in a quiet cluster and a busy one. After the fault has struck, the fullest other node is killed.
No call may fail or take over 30 s, every answer is checked, and no segment may still be endangered after two minutes.

We did not add these faults to a night. A night's clients never rest, and what a cluster has learnt from one fault would help it with the next. So each trial has a new cluster.

## What it found

The first version passed all 62 trials, and was too gentle. Its catalog had one megabyte, no call needed a gateway's disk, and its one connection soon learnt which server to avoid.
The catalog now has 26 MB, one upload is too large for memory, and a connection lasts for five calls.

Of this version we played the 16 trials in which a node or the steward has a stuck or slow disk, a slowing link, or a cut link to a node. All passed.
The longest call took 3.6 s, and the longest healing 23 s, beside a node with a slow disk.

A fault lasts for about half a minute, so a stuck disk seldom gets as far as counting as dead. Links get narrow, but have no delay beyond that of their queues.
