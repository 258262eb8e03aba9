# The fault tests that changed

A reviewer that wrote none of the changes, a model, read every change to an existing fault test or checker from `09233db1` to `73fc4c7c`.
The question for each was whether it is as strict as before, or was eased with no change of a promise. It was judged by reading, and no bug was planted.

**Two were eased by more than the manual allowed.** The check of healing was then made stricter. The test of a flood's order was not: the manual was changed to match it.

Nothing in `tests/audit` changed, and `crates/consensus` only gained a test. No existing test has other seeds, or fewer. The four commits that followed, up to `38abe488`, only add tests.

## Those that were eased

| test | what changed | verdict |
|---|---|---|
| The simulation's `healing.rs`, in `cfb42703` | It demanded that no segment be of a split cell. It then asked the steward's own `Matched::awaits_division`. | **Eased too far, and mended.** Coarse segments are documented in operations.md and in P12. But a wrong rule would have passed itself in every seed. Since `1f04c53f` the old demand holds, without the steward's rule, in stores that are never crowded, for objects and tombstones, and for segments of over 1 MiB. That a *matched* catalog of a crowded store is divided still rests on the steward's rule. |
| `durability::placeless_home`, in the same commit | A segment of a split cell may be on any three safe nodes. | It follows from the documented change. It must still have three serving holders that survive a rack and a machine. The check of patience uses it too, and so covers more segments. |
| `atomicity.rs`, in `3805231b` | A receipt's `retracted_at` may be later than the true version. | **Eased as documented.** The version must be a lapse that has expired, and the batch must be retracted there. versions.md has said so since retention came, in `6877fa8b`. Seeds with no retention have no lapses, so their check is as before. |
| The window's `a_flood_goes_in_order…`, in `eba07c37` | It demanded order of batches 0 to 189 of 200. It now demands it of 100 to 359 of 400, at two rates, and that these count as a backlog. | **Eased, and documented only after this review.** sharing.md said "oldest first". Since `8b172d12` it says that the newest may go first for a few seconds when a flood begins or ends. P181 still has the old words. No answer depends on this order. |
| The window's `a_backlog_stays_in_its_sender…` | The first ten live batches may now count as a backlog. Their wait has the same limit. | Eased as sharing.md says for a backlog and live batches on one thread. A new test demands no wait at all on another thread. |
| The window's `batches_that_never_end…` | It has another load. The first batch that is held up leaves after 1 s, and the ninth after 6 s. Before, one left after 5.5 s. | It tests the new design, so the two cannot be compared exactly. It no longer shows that a later batch passes at once. |

The three tests of the window were changed in the commit that changed the window, and not in one of their own.

One promise became weaker with no test changed. P66 now says that a restarted node reads only the changed files of a disk with over 8 GB. operations.md adds a random 8 GB.

## Those that are as strict, or stricter

| test | what changed |
|---|---|
| `atomicity.rs`, otherwise | The new refusals of seeds, withdrawals and merges must have been true at some version of their call, and must store nothing. |
| `columns.rs`, `following.rs`, `objects.rs`, `history.rs` | The model learned withdrawn rows, times, moves and merges. With none of those, it demands what it did. A follower's times and withdrawn ids are compared too. |
| `durability.rs`, `healing.rs`, `tails.rs` | Tombstones must be durable, counted rightly and collected, and retentions must finish. |
| The simulation's `world.rs` and `setup.rs` | One host now has a wrong clock in every seed, which is harsher. Stores are crowded at once, later or never, by their number of founding nodes, so old seeds take other paths. Seeds from 400,000 to 490,000 have the new calls. |
| `revisions.rs` | A replacement never picks a batch of objects. Only the new seeds have such batches. |
| `ledger/tests/state.rs` | `large_visits_to_other_fields_void_no_slow_association` has 80 visits, up from 20. Three tests are new. |
| `golden.txt` | It has new entries, and the checkpoint of the format that is not yet released. |
| `cut_links.rs`, the tests of ports and passes, the hostile senders | New fields and constructors only. |
| The client's `patch.rs`, the store's open packs | The old demands stand, with new ones. |
| `a_small_last_frame_is_known_to_be_the_last` | It went with the code that it tested. `a_small_request_is_one_frame…` demands the same of the new code. |
| `tests/*.py`, `tests/cluster`, `tests/upgrade` | Tests were added. One expected message has other words. |

Four scripts left `tests/known_issues`. Three of their bugs were about positions, units and empty objects. The fourth, `replacing_many_batches_holds_up_all_visits`, timed a cluster.
The new test of many replacements checks the ledger's result and not its speed, so nothing would now show that stall if it came back.

The simulation's new workload of surveys turns each mutual match into a plain one, because an object of two detections is exactly between them. So no simulated fault meets a mutual match of moving objects.

## One more, afterwards

`the_data_that_last_served_is_kept_through_any_number_of_failed_starts` failed once in the full suite, and in 49 of 128 runs on a crowded machine. Each time, the returning member's copy lacked only the newest entry, which had been appended while it was dead.
A copy has what its source knows to be committed, and a follower learns that with the next heartbeat. The test now first reads the whole log from each possible source, and its assertion is unchanged. It then passed 128 of 128.
