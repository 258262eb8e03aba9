# Checking the restored fault tests

## The question

[The tests that were made easier](0670-the-tests-that-were-made-easier.md) have been restored, and later fixes changed others. Is each as strict as it was just before?
A reader who wrote none of them read the changes, and ran nothing. **Four are weaker, each in one respect.** The others are as strict or stricter.

| test | change | verdict |
|---|---|---|
| `cluster/src/embedded.rs`, `a_store_that_stays_open_frees_what_no_query_of_any_user_may_need` | The last count of files had to be under 80. Now the fewest of the last 35 must be, and the most must be under 100. | **Weaker.** A last count of 99 now passes. Its new phases beside another user are stricter. It should also demand the old limit. |
| `tests/sharing/test_every_entrance.py`, `test_no_process_passes_4_gib_and_no_visit_fails` | A latecomer holds 200 MiB, and not 900. | **Weaker.** The mark and the limit are the same, but latecomers no longer take the gateway over its budget. One large reader should follow the small ones, and then another visit. |
| `consensus/src/simulation/story.rs`, `check_failover` | Seeds from 600 on strike with no rest, and may take up to 3.1 s after a slow spell. | Stricter in CI, but **weaker** in the run of 20,000 seeds, most of which lost the flat half second. The check that the faults were reached also skips more ranges. The prompt blows need a range of their own. |
| `mishaps/tail.rs`, `a_flush_gives_each_cell_one_segment...` | It also crosses a district's edge, and counts segments for each district. | The workload is stricter, but one assertion is **weaker**, for five cells with two segments each would pass. It should demand ten cells, and count each cell's segments. |
| `mishaps/tail.rs`, the other tests | The counts of fetched rows are checked in both places. | Stricter. Their limits are the same. |
| `tests/cluster/test_faulty_disks.py`, `test_a_cold_start_ends_though_one_member_cannot_write` | The batch is sent while the members start. | Stricter. The fault lasts through the batch and the count, and the start no longer adds 30 s to the 55 that are allowed. |
| `tests/flight_sql/test_faults.py`, `test_nodes_killed_in_mid_answer_cost_no_row` | It kills the two busiest nodes. | Stricter. Only the gateway's own failovers count, from just before the blow. |
| `tests/embedded/test_evidence.py`, `test_the_originals_of_a_damaged_flush_are_kept`, and `test_tidying.py`, `test_merged_batches_keep...` | A lease keeps the garbage, since an idle user no longer does. | As strict. The lease ends before the openings that are judged, and the assertions are the same. |
| `cluster/src/store_lock.rs`, `a_user_who_asks_whether_it_is_the_only_one...` | It went with its function, and a test of leases took its place. | As strict, for the new design. |
| `simulation/tests/seeds.rs` | The floor is 25 again, and 120 new seeds let entries be overtaken or groups queue. | Stricter. The seeds that it already ran draw as before. |
| `consensus/src/simulation/faults.rs` | The first 300 seeds interrupt cold starts again. | As strict. They have their original faults back, and later seeds still have the displaced one. |
| `consensus/src/simulation/schedules.rs`, the move and the joiner | The move is also played on quick disks, and replaced members vote for the joiner. | Stricter. The move's members are stopped only after its checks. |
| `ledger_members/leaders.rs`, `outlast_leaders` | It is also played with the last victim still down. | Stricter. The old form still runs. |
| `tests/cluster/test_damaged_blocks.py` | It has 100,000 rows, damages ids, and demands one sound copy on each of the same three nodes. | Stricter. |
| `tests/cluster/test_match_tables.py`, the direct visit | It has both poles, the seam and the corners again. | Stricter. It also has more rows than it had at first. |
| `security/tests/connections.rs`, `only_a_node_can_answer_as_a_node` | It also uses the real settings. | Stricter. The old refusals remain. |
| `tests/cluster/test_receipts.py` and `test_direct.py` | Each gains a test of what an older one had stopped checking. | Stricter. |
| `tests/backup/test_lost_versions.py`, `assert_is_lost` | It expects new advice for a version that has leapt. | As strict. The error and the number are still exact. |
| `tests/test_evolve.py` and `tests/test_probabilities.py` | The expected refusal and the reference's density follow their fixes. | As strict. The refusal must now name the version and the key. |
| `test_old_keys.py`, `test_processes.py`, `test_remarks.py`, `test_mixed_columns.py` and `short_of_memory.rs` | Expected failures must now pass, or cases were added. | Stricter. The line of totals is now read by a statement, and not by a match. |
| Ten scripts of `tests/known_issues` | They went when their bugs were fixed. | Stricter, since they could not fail CI and their successors can. The memory of retractions is now measured in the ledger's state, and not in a real gateway. |
| `ledger/tests/state.rs`, `a_retraction_frees_its_own_bytes...` | It moved to `state/quotas.rs`. | As strict, for its text is the same. |
| `mishaps/shortage.rs`, `mishaps/site.rs`, `local_cluster.py`, `small_machine.c`, the roster's helpers and the tests that build a `Sweep` or an `Upload` | They gain a lint's exception, new fields, reports or hooks. | As strict. No limit, workload or assertion changed. |

## What became of the four

The last three were restored as the reader advised. [The bug's own entry](bugs/shared_store_frees_nothing.md) tells of the first.
It now has 5727d02d's form beside it, `a_store_that_stays_open_is_under_80_files_again_after_each_long_query`, with the same 750 batches and the same limits at the same points.
The one difference is that the other user has an unread query, since an idle user no longer keeps files.
The count of files is a sawtooth about 28 high, which rises by one at each flush until those files are merged. So the peak passes 80 after some 400 batches, which 5727d02d's test never looked at.

## A second reading

An independent tester compared those three with their form in 5727d02d, and also the simulation's link to a gateway. That tester ran none of them. **None is weaker as CI runs it.**

| test | what differs from 5727d02d | verdict |
|---|---|---|
| `mishaps/tail.rs`, the flush and the counts of fetched rows | Each runs within a district, as before, and across an edge too. The flush demands ten cells, and one segment in each for each district. | Stricter. Within a district, that is just the old assertion. |
| `mishaps/tail.rs`, the excerpt | Its line of stars has moved to the edge. The piles that it tests are where they were. | As strict, with the same expected pairs. |
| `story.rs`, `check_failover` | Only seeds 600 to 899 strike with no rest, and may take longer. All others rest for 2.6 s and have the flat half second. | Stricter in CI, which keeps the old 300 seeds and adds 600. In the run of 20,000, 300 seeds have the new blow in place of the old. |
| `mod.rs`, `no_seed_breaks_a_promise` | It demands five more kinds of event. The list is checked for runs of 600 seeds or more, and no longer from 300. | Stricter in CI. A run of 300 to 599 seeds that someone chooses no longer checks that the faults were reached. |
| `test_every_entrance.py`, `test_no_process_passes_4_gib_and_no_visit_fails` | Small latecomers bring the gateway to the mark. One large reader always follows, and then another visit. | As strict or stricter. The mark and the limit are the same, and the old test sent no large latecomer if the mark had been passed already. Neither form asserts that the budget was reached. |
| `simulation/src/links/gateway.rs` | [One handover in six is late](0626-late-handovers-in-the-simulation.md). New calls pass through the same faulty link, and a lost answer to a change or a drain is still an unknown outcome. | Stricter for the real code, which meets that race more often. No assertion changed, and runs that measure waits have no delay. The planted bug's floor of 120 is met more easily, so it would no longer notice the drift that it had just shown. |

## Two later changes

Another independent tester read these, and compared them with 5727d02d's.

| test | what changed | verdict |
|---|---|---|
| `debt::lost_copies_are_made_again_while_a_merge_is_stuck` | The disk is full until the loss has been counted. | As strict, with the same counts and the same wait. |
| `a_store_that_stays_open_is_under_80_files_again_after_each_long_query` | It is new, and has the old test's 750 batches and limits. The second user holds an unread query, for an idle one no longer keeps files. | As strict in its limits. It does not check that closing a user frees files. |
