# Checking the members again

## Why the simulation had missed two losses

| loss | what no seed had | the planted fault that is now caught |
|---|---|---|
| [A replaced machine was counted](bugs/replaced_machine_votes_again_after_a_catch_up.md) | A member that misses a replacement, catches up from a checkpoint, and runs on into a cold start with the old address | `KeepsOldChangesOfVoters` |
| [Lost files passed for a sound disk](bugs/folder_without_its_log_files_passes_for_sound.md) | Any fault beyond the promise, where the ledger must stay down. The files are now put back afterwards, so the usual checks apply | `MissesLostFiles` |

Links also grow late by degrees now. Seeds 0 to 9,999 passed.

The new fixed schedules were run with their fixes taken out. One passed all the same: in the test of a full disk, the leader had fallen so far behind in sending that it sent the base anyway. It now gets time to send everything first.

## The move from etcd

[Damage that keeps a page well formed](0155-what-the-move-checks.md) is found only by a digest that two members share. We changed nothing, and did not reproduce a loss.
An acknowledged entry is on three disks. If the newest is damaged and one more is bad, the third is sound and nearly as new, so the two share a digest. The damaged one is then outvoted, or the move waits for a person.
By that reasoning a loss takes three bad disks. No seeded run has a move. [That reasoning was wrong](bugs/move_trusts_damage_that_two_members_share.md).

## Leads that are left

- A founder whose disk fails just after it has saved the beginning of an epoch is the newest by that slot alone. The cold start then waits for that disk, and says so.
- The pieces of a fold that failed stay in the log until two folds have succeeded.
