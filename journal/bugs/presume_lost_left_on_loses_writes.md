# Three names that were left in `--presume-lost` lost acknowledged batches at the next loss of power

**Found by** an independent check of another fix.

**How it showed.** It has no script, and was noted by the check of [the rescue of three lost disks](three_lost_disks_end_the_ledger.md). It was then tried on a cluster.
Every member had `--presume-lost` with the first three names, as after a rescue. Those three acknowledged a batch while the other two were down. Then the power failed, the first member's disk
was lost, and the second and third were slow to boot. The other three started without them, and the cluster answered with 10 rows of 20, without a word. Only one disk had been lost.

**The cause.** The flag was taken for a person's decision. But a flag stays in a unit's file, and so decided again at every later start.

**The fix.** A member that would start only because a majority is presumed lost now waits until a person creates a file in its folder, which its log names. The name is drawn anew at every start,
so neither a setting nor an old disk can give that word. Without it the flag does nothing, and a cold start goes on as usual once all five answer.
The code is `ledger_member/consent.rs`, and `hold_for_consent` in `plan.rs`.

One or two names still need no confirmation, as in 5aa71dc. Those members count among the two disks of P24 for as long as the flag is on.

**The tests.** `three_names_that_were_left_in_the_flag_lose_no_write_when_only_one_disk_is_lost`, in `crates/launcher/tests/ledger_members/main.rs`, and a unit test in `plan.rs`. Both failed with the fix taken out.
The trial above now ends with 20 rows of 20. The test of the rescue now creates the files that the members ask for, and checks all that it did before.

**The cost.** A rescue takes one more step, on up to three machines.

**Independent check.** A cluster's members were started seven times with three or four names left in the flag. Each time three members acknowledged a batch, the power failed, two of their disks were wiped or rolled back,
and the third was slow to boot. Every file that an earlier start had asked for was created beforehand. No member started in the 4.5 s before the slow one came, the ledger then resumed without a person, and every batch was there.
The changed test of the rescue was read, and is as strict: it makes the same checks, and only creates the files while it waits.
