# Why some tests fail now and then

This goes on from [0421](0421-why-some-tests-failed-now-and-then.md) and [0151](0151-the-members-tests-under-load.md). Each test was run again and again on six cores that builds and other clusters shared, at a load average of 100 to 300.
Load alone made few fail. What found causes was to stall their disks on purpose. The logs of the first sightings are gone, so a cause here is one that gives the same symptom.

| test | runs under load | cause | what was done |
|---|---|---|---|
| `test_nodes_killed_in_mid_answer_cost_no_row` | 22 passed | **Reproduced.** A gateway gives no work to a node whose disk is slow. With slow syncs on the two victims, their deaths cost no failover | The test was wrong. It now kills the two nodes that have done most of that answer, and reads only the gateway's own count, from just before. It passes with those slow syncs, and 11 times under load |
| `test_every_entrance` | 5 passed, one of them only after 30 latecomers | **Seen at work.** See below | Its latecomers are smaller. It passed eight times since |
| `damage::`, and the two members' tests that failed in an append | 53 runs of all nine passed | **Reproduced.** See below | Nothing: they still fail on such a machine |
| `test_the_ledger_is_whole...` | 132 passed | **Likely.** A member whose sync hangs through the roll call's two seconds is rightly called absent, and five of five such trials said so | Nothing, for that answer is true |
| `test_hats`'s fixture | 29 passed | Not found | A test that has run for 15 minutes now prints the stack of each thread |
| the examples of `docs/guides/night.md` | 31 passed, and 5 more with syncs that stalled for 6 s | Not reproduced. The stale version numbers that 0421 names would explain it | Nothing |
| `debt::lost_copies_are_made_again_while_a_merge_is_stuck` | about one in a hundred failed | **Likely.** It deletes five copies and asks `health` at the same simulated instant as a round of repair may run, which can mend them first | The test was wrong. The disk now takes nothing until the loss has been counted, and the counts and limits are the same. It passed 300 runs under load |

## Filling the gateway

The test wants to see 2,048 MiB resident, and a gateway ends queries at 2,560. Each latecomer held about 900 MiB. Two of them stayed at 1,900, and a third had one of them ended at once.
So the mark was passed only if a look fell in that moment. One run went 1,389, 1,724, 1,431, 1,834, 1,504, 1,245, and so on, at 3 to 7 s a step, and the test waits for 180 s.
Our earlier guess, of memory that was allocated and not resident, was at most a part of it: between steps the two figures were usually close.

A latecomer now holds about 200 MiB, and the gateway climbs past the mark in six to ten steps and stays there. The mark, the limit of 4 GiB and the other callers are the same.

## The members

An append gives up after five seconds, and these tests allow none to fail. We made every sync of the nine tests of `damage::` wait for the end of a stall, with 0.7 s between stalls.

| the machine | runs | failures |
|---|--:|---|
| stalls of 1 s | 7 | none |
| stalls of 3 s | 4 | one test, whose leader had just been killed. An election and the append each had to wait out a stall |
| stalls of 6 s | 5 | all nine, each time |
| no stalls, but 32 of the members' tests at once beside the runs above | 2 | seven tests, and then five |

Every failure that we read was a call that had waited five seconds, and none was a lost or changed entry. The two that CI refused ran on etcd, which is gone, so their own cause cannot be shown.
To keep the members' folders in memory would spare these tests a slow disk. But their syncs would then take no time, which is an easier test, so it was not done.

## Wrong guesses

- That `cluster status` had asked during an election. Forty roll calls, each begun while three members were paused, missed nobody, on `5727d02d` too.
- That a stall while the members start would do it. Twelve starts with stalls of 1 to 5 s were all healthy, since `cluster start` waits them out.
- That the gateway had heard of the two deaths before it next needed those nodes. With 15 s to hear of them, it still counted six failovers.

## What a failure now leaves

The report of a failed Python test says, for each process of each cluster that is up, whether it is dead, paused or running, and gives the last 25 lines of its log. CI keeps no folders, so those used to be lost.
It has no exit codes, for `cluster up` detaches its processes and only their parent could tell. The members' tests already print each member's exit status and whole log.
