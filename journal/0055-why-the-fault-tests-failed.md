# Why the fault tests failed

## The problem

The direct route, the formats, TAP and the console failed three runs of the tests in a row, each time in a different way.
No record of those runs was kept, and their messages were cut short. So the first job was to make the failures happen again, with a record.

I played 19 of the audit's nights at once, each confined to one, two or four cores. Below, this is "the crowded trial".

## Each failure and its cause

"Shown" means that I made the failure happen and found its cause in the record. "Inferred" means that I found a way in which
it could happen, but cannot prove that the failed run took that way.

| the failure | the cause | how sure |
|---|---|---|
| Three racks: more batches were relayed than went directly, 101 against 90 | A sender relayed every visit for which it had no current chart | Shown |
| Three racks: a patient call failed with "ask again" | A save ran out of its 60 s, on a disk that other tests had filled with work | The same message was shown in the crowded trial, on five racks. Inferred for the original |
| | Or: a save, a retraction or a drop gave up after 3 s of faults, whatever its timeout | The defect is shown. Nothing shows that it struck there |
| Five racks: the audit itself raised | It copied the disk of a process that had not stopped yet, or gave up looking for the ledger's leader | Both flaws are shown. Which one struck is not known |
| `test_senders_are_killed_and_paused_in_mid_visit` | It reads every direct night's record, so it fails whenever one of them raises | Inferred from its code |
| The night of outages | Probably the checker's false alarm about a broken stream, or the crowded disk | The false alarm was shown in this very night. Inferred for the original |
| `test_stripes_are_listed_and_cancelled_as_one` | A stripe that two gateways raced for stayed running on both | Shown by pausing a gateway. Inferred for the original |
| "One fault upon another": a file vanished while a paused node's disk was copied | `SIGSTOP` had been sent, but had not yet acted | Inferred. The audit already waits for every thread to stop, since [0047](0047-a-quicker-and-steadier-suite.md) |

## What was changed in the system

**A sender fetches a missing chart at once.** A chart tells a sender how a catalog is cut. Fetching one used to happen in the background,
together with opening the links to the nodes, and visits were relayed meanwhile. A chart was also thrown away after any lasting error, even one about another catalog.
On a quiet machine, 49 of the three-rack night's 82 relayed batches were relayed for want of a chart. Only the links are slow to open, so now only they wait.
A gateway also reads the ledger again if a chart names a catalog that is newer than it knows of.

| batches that went directly, and the others | before | after |
|---|---|---|
| three racks, quiet | 116 and 82 | 134 and 59 |
| three racks, on few cores and a busy disk | 99 and 79, up to 141 and 97 | 129 and 74, up to 155 and 70 |

The second row is not like for like, since "before" is the crowded trial and "after" is the milder starvation described below.

**A change or a save uses its whole timeout,** as an ingest already did. A query is still refused after three seconds of faults, because
its caller should hear quickly which sky is missing. The price is that a save which cannot succeed, because some sky is lost, is tried for as long as its caller allows.

**Each stripe of a stream begins in a task of its own.** The client used to work on a stream only while its reader waited for rows. If the first rows came while another stripe was being
asked of two gateways, both went on holding a place. With a gateway paused for a second, four runs were left for three stripes in 7 tries of 8. Now it is 0 of 8.

**The scrub rests for a minute between passes, and not five seconds.** In the crowded trial the nodes read 400 MB a second from the disk, in 20,000 requests,
because each read its few megabytes over and over. Two samples of the same trial afterwards had 2 and 87 MB a second. A file that something has written to is still checked within seconds.
The price is that bytes which rot in place on a small disk are found up to a minute later.

## The nights' load was an accident

| | cores busy | requests to the disk, a second | the disk was busy |
|---|--:|--:|--:|
| three racks, alone | 4.7 | 1,700 | 11% |
| outages, alone | 6.9 | 5,100 | 20% |

The tests played twelve nights at once, beside three more workers, on 32 cores and one disk. How starved a night was depended on what else was running,
and on the day's machine. In the crowded trial the three-rack night took 268 to 413 s instead of 41, and it made little difference whether it had one core or four:
the disk was the limit. Of the 18 nights that ended, 16 passed. Two five-rack nights did not heal within 120 s, and in one of them a save timed out.
**Nothing here cures that.** It is the cost of a file and a sync for every small visit, [as on real machines](0053-millions-of-small-segments.md).

Now the nights run after the other tests, four at a time. Their faults, seeds, clients and limits are the same.

Starvation [has found real bugs](0038-what-a-starved-machine-showed.md), so it is now [applied on purpose](../tests/audit/starving.py). The three nights that failed are played a second time.
Each has two cores for its whole cluster and its clients, while 32 threads keep the disk 96% busy with synced writes. They are held to the same assertions as when they are not starved. That found the checker's false alarm on its third run.

## Tests that were wrong

Someone who had not written these changes checked each of them, and the new order of the tests.

**The checker ended a dropped catalog too early.** If a drop times out, the checker never learns its version, and takes the last version at which the catalog was seen.
It did not count a stream that broke half-way as seeing it. One such stream had 131 rows at version 487, and was reported as a wrong answer. Every version
from 481 to 489 belongs to another call of the record, so the drop was 490 and the rows were right. Such a stream now counts, and is also checked for coming after a drop, which it was not before.
Two reviews of this change found that a false answer could then vouch for itself, as a whole answer always could. So no sighting counts if its version is too late
for a drop that was known to be done.

**The search for the ledger's leader did not wait.** It asked each member twenty times, which takes 0.8 s when there is no leader, and then raised. An election can take longer. In the crowded
trial one ledger served nothing for five seconds, shortly before that search. The search now waits as long as a patient call does.

**Copying the old disks fed on itself.** The audit pauses each process in turn and copies its folder. It did so in the process that runs the clients' threads, and they added files
all the while. When starved, the copying took 87 s in one run and about five minutes in another, which buried the cluster in segments. My first cure was to run `cp`, which took 16 s, but one night still grew to 293 s.
Linux shares the cores among sessions first, and `cp` spent 14 of its 16 s waiting for the clients' share. In a session of its own it takes 6 s.

**Two planted bugs were judged on twenty seeds.** Any change of timing gives each seed another run. The gateway that trusts old pairs had to be caught in 4 of 20, and after the changes above it was 3.

| of 600 seeds | caught before | sets of 20 that would have failed | caught now |
|---|--:|--:|--:|
| a gateway that trusts old pairs | 148 | 10 of 30 | 174 |
| a node that vouches early | 167 | 2 of 30 | 209 |

Both are now caught more often than before. The tests ask for the same shares, of 600 seeds.

### The starved nights, while they were being written

| run | outages | three racks | five racks |
|---|---|---|---|
| 1 | ended in 235 s, but its verdict was not read | the same, in 50 s | stopped by hand after ten minutes, for the copying had run away |
| 2, with the rival writers in their own session | passed, 216 s | passed, 51 s | passed, 220 s |
| 3, with `cp` | **the false alarm** | passed, 47 s | passed, 74 s |
| 4, with the checker mended | passed, 249 s | passed, 44 s | passed, 293 s |

## What a failure leaves behind

A night keeps its record whether or not it passes, even if the audit's clients or faults raise an exception. A failing test prints each violation in full with the time of day, the faults' times, and a summary of what the processes warned of.

## Wrong guesses

- That the direct route makes more tiny segments, and that self-matches on those were what failed. The slowest calls in the records that I read were saves and ingests, while hundreds of threads waited for the disk. But tiny segments do slow healing, as said above.
- That the scrub was what made the crowded trial slow. With it mended, the same nights took as long as before, for their own syncs filled the disk instead.
- That cores were what the nights were short of. I gave them one or two each, and a third of the machine's cores stood idle.
- That four nights of the second crowded trial had found why the audit raised. Their paused senders had died, but in the very second in which the shell that started the trial exited.
