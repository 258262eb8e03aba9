# An embedded store checks its clock

## The problem

An embedded store has no nodes to ask. One process with a clock that was a year ahead retracted a catalog by reading it, and one batch from such a process dated all later ones a year ahead.
From one reading, a store that was closed for a year looks just the same.

## The options

None but the last was built.

| option | what goes wrong |
|---|---|
| Retract only when a batch comes | A write with a wrong clock still deletes everything, and a store that is only read never retracts |
| Refuse a reading far after the ledger's last time | Every store that has been idle is refused |
| Always go by the machine's uptime | A virtual machine that was paused, or a clock that has been put right, would date batches early until the next restart |
| Let the ledger's time go back | A slow clock would then age every batch, and times would no longer rise with versions |
| **Three clocks for a batch's time, and a day's wait before a jump counts as age** | A retention is late after a restart |

The file `clock` has one reading, with the machine's uptime and the name of its start. While later readings agree with that, nothing is read or written.
One that differs is compared with the time of a new file. If that agrees with the uptime, the process is outvoted. Otherwise the new time is used for batches, but not yet for their age.

The wait is at most the catalog's own span. By then, every batch from before the jump is old enough whatever the clock says.
During the wait, a retention is never the first to give a version the new time, or a reader could still put all later batches in the future.
That rule has since got [a limit](bugs/restarts_never_confirm_a_retention.md), and [the first reading](bugs/first_opener_with_a_fast_clock_retracts_fresh_batches.md) is checked too.

## What it does not cover

A machine whose clock stays wrong for a day, or through two starts, is believed. An embedded store keeps its earlier versions until it is told to expire them, so the rows can still be read with `at=`.
