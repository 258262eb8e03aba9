# The move from etcd trusted damage that two members shared, and deleted the sound copies

**Found by** a developer, who tried to reproduce [a gap that the move was known to have](../0155-what-the-move-checks.md).

**How it showed.** In the archive of 5aa71dc, two members had the same entry's key damaged, from before their own logs began. 5727d02d began the new ledger from one of them, against three sound members. All five then delete etcd's files.
In that archive the checkpoint covers the entry, so no batch went missing. One after the checkpoint would have been lost.

**Cause.** A member was outvoted only if nobody agreed with it. [We had reasoned](../0501-checking-the-members-again.md#the-move-from-etcd) that a loss takes three bad disks, as if no two were ever damaged alike.
But an old member that restarted took a copy of another's database, damage and all.

**Fix.** The larger number wins, and a tie waits for a person (`outvoted` in `consensus/src/heritage.rs`). And etcd's files are only moved aside, never deleted.
To delete them after comparing them with the new log was rejected: that log may have been folded by the time that a member returns.

**Test.** `test_damage_that_a_second_member_has_copied_is_outvoted` and `test_the_old_files_are_all_kept_after_the_move`, in `tests/cluster/test_moving_from_etcd.py`. Both fail on 5727d02d. `consensus/src/plan/tests.rs` has the tie.

**Cost.** The old files take their room until a person deletes them.

**What cannot be found.** Damage that most of an entry's copies share, or in an entry of which no second copy is left, unless the member's own log still has that entry. The files hold nothing else to compare it with.
