# Fixes that had no test

Each row's test was run with its fix taken out, as the last column says, and failed. "Had one" means that the test was there already, and only that trial is new.

| the fix or promise | test | what was taken out |
|---|---|---|
| A refusal does not leave a batch waiting for a silent gateway (`47094c89`) | Had one: `a_refusal_does_not_leave_a_batch_waiting...` | The look for other attempts. **The camera's wait of 6.6 s was not measured again,** for want of a quiet machine |
| A slow spell is forgotten by the time that has passed (`f9addaf4`) | Had one: `a_slow_spell_is_soon_forgotten...` | Each look counted as one |
| A flush is not begun again for a slow ledger (`34d1d024`) | Had one: `a_flush_is_not_made_again...` | The commit was put back under the limit |
| Plain frames need a certificate (P180) | `tests/cluster/test_plain_frames.py` | A caller with none was served as a node |
| An ingest stays in doubt beside a drop that is forgotten (P189) | Had one: `test_a_batch_beside_a_drop_stays_in_doubt...` | A forgotten call counted as never applied |
| A cold start's second round, and rising epochs | Had two, in `member/cold_start.rs` | Each rule in turn |
| A stuck disk leaves no notes of `Ready` | `heartbeats_leave_no_notes...` | Heartbeats went through `Ready` again, and it counted up to 1,685 |
| A joiner runs under its newest roster | `a_joiner_runs_under_the_newest_roster...` now has the replaced processes vote | The roster was not brought up to date, and the joiner became a second leader |
| A crowded cell is merged without rests, on stand-ins (P190) | `only_a_crowded_cell_is_merged_without_rests...` | Each half in turn |
| Two refusals of wide rows | Two tests in `mishaps/shortage.rs` | Each refusal |
| The 10 ms for slow readers | `a_gateway_whose_memory_is_tight...`, in the same file | It looked every 50 ms |
| The 64 KiB | `one_array_that_is_in_use...`, in `cli` | See below |
| Equal shares (P117) | Had one: `users_share_time_and_not_requests` | Each request was charged alike |
| A new cluster waits for all its nodes (P113) | `a_new_cluster_takes_no_batch...` | The check |
| Half a second for a place (P197) | `a_batch_waits_at_most_half_a_second...` | The wait was doubled |
| The time to replace a steward (P69) | `a_dead_steward_is_replaced_in_half...`. It allows a second more, for the others look once a second | One more beat had to be missed |
| The cost of a wide receipt (P152) | `test_a_wide_receipt_costs_little_more_than_its_pairs`. A pair takes 22 bytes on the network, and no row moves | The batch's rows were not spread. A pair then took 37 to 1,745 bytes |

**The 64 KiB no longer matters by itself.** Since [the allocator stopped asking for huge pages](0170-huge-pages-and-threads.md), it is the allocator's default too, so the test passes without our setting.
It fails if the allocator is also told to give back no less than 2 MiB, as it used to.

These had no such trial:

- **The queue for objects** is now reached by 21 of 60 seeds, in which entries that found objects are up to 0.9 s late. All kept every promise. The queue's own effect is tested in `mishaps/objects.rs`.
- **Going on from two disks** has a test of its plan, one with real processes, and since `3a47209b` a simulated one. No seed reaches it, nor a broken pledge.
- **A padded message in a statement** got its test from [that bug's independent check](bugs/small_batches_keep_their_messages.md).
- **The metrics** (P126). `tests/cluster/test_metrics.py` checks that each one in the manual is in the code, and the values of six that small batches move. Many values are still unchecked.
