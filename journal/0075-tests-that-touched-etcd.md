# The tests that touched etcd, and what became of each

Whoever changed the ledger also rewrote these, so **each still needs a check by someone else**. Tests that are not listed kept their
bodies, and only their harness changed: "the process has become etcd" is now "the process has said that it runs in an epoch".

## `crates/launcher/tests/ledger_members`

| test | now |
|---|---|
| `a_restarted_wiped_or_rolled_back_member_returns_as_itself` | `..._returns_under_a_new_identity`. It asserts the opposite of the identity, as the design now demands |
| `catches_up_before_it_votes`, under two tests | A script in etcd's place held the member back. Now its disk is made read-only, it must not run, and it is paused when it first says that it runs. Its files must be closed to others, as its folder had to be |
| `a_member_that_dies_while_returning_does_not_block_the_next` | It is killed as it copies, where a script used to exit |
| `two_damaged_logs_...`, `two_damaged_snapshots_...`, `two_damaged_databases_...` | The same flips, in the newest log, the label and the oldest log |
| `a_returning_member_does_not_copy_a_damaged_database` | `..._damaged_log`. The member is also wiped, or it would copy nothing |
| `a_bad_sector_...`, `..._can_be_read_again`, and the two of read-only disks | The same faults, on the new files |
| `a_record_of_the_log_that_passes_for_another_kind_is_damage`, `..._lost_the_name_of_its_newest_snapshot`, `..._applies_entries_twice_is_outvoted` | **Gone.** They were about gaps in etcd's own checksums and syncs. The code of the first two is still used by the move, where no test now reaches it |
| `deleted_values_leave_the_database_...`, `a_database_that_has_been_large_...` | The two tests of `growth.rs`, with real entries and checkpoints |
| `an_untested_version_of_etcd_is_refused_...` | **Gone** |
| `the_data_that_last_served_is_kept_...`, `a_member_that_stopped_at_any_step_of_a_replacement_...` | A disk is no longer replaced by a copy. `a_member_that_was_killed_at_any_moment_of_its_return_...` kills by time and not by step |
| `whoever_takes_a_members_address_...`, `..._port_on_loopback_...` | The same, without the wait for etcd's aliases |
| the five other tests of the front | **Gone** with it. A crowd of handshakes, and a gateway that speaks as a member, are new in `strangers.rs` |
| `a_replaced_machine_is_cut_off_and_refused_...` | It had fronts with a stand-in for etcd. `a_replaced_machine_never_votes_again_...` has real members |
| `a_caller_of_an_earlier_build_can_vote_only_while_...` | **Gone.** No earlier build can vote |
| `the_replacement_is_remembered_though_every_member_that_knew_of_it_restarts` | **It promises something else.** When every member had the old address again, the old machine used to end. Now its identity ends, it catches up, and it is the member again. No entry is lost |
| the soak | The same faults. Bytes are flipped in any file of the log or in the label, so a seed draws other places |

The unit tests of `plan.rs` are now in `crates/consensus/src/plan/tests.rs`. One member begins an epoch, where three used to resume.
Those of `absence.rs` and `starts.rs` went with their code. The simulation runs one seed in eight with the standing setting.

## `crates/ledger/tests/logs`

The contract is unchanged, and runs on three members in the test's process.

| tests | now |
|---|---|
| `etcd_faults`: leaders killed and paused, and `connecting_needs_no_member` | `ledger_members/leaders.rs`, on real processes. It now waits for a member to vote before it strikes the next, for a member that restarts counts as down |
| `etcd_faults`: the rest | `replicated_faults.rs`, on a simulated clock |
| `a_read_waits_for_its_last_position` | **Gone.** A read now confirms with a quorum, so it has any position that the log has reached |
| `etcd_crowds`, `etcd_overload`, `etcd_roll_call` | `replicated_load.rs` and `replicated_faults.rs`. They had models of etcd, and have real members with slow disks and links. The slow ledger is now slow for each sync, and not for each entry |
| `etcd_folding`: the three that halt a call at any step | `replicated_folding.rs` |
| `etcd_replaced`, `a_ledger_that_has_gone_back_takes_no_entry` | `replicated_replaced.rs`, with no need for a silence first |
| `waiting_pins_share_one_write` | `pins_write_nothing_...` |
| `etcd_damage`, `a_damaged_chunk_is_refused`, `a_damaged_checkpoint_is_refused` | **Gone** with asking two members. `damaged_entries_checkpoints_and_labels_are_found_and_mended_...` is new |
| `other_keys_and_compaction_...`, `no_revision_holds_only_deletions` | **Gone** with etcd's keys |

## Elsewhere

| test | now |
|---|---|
| `cli`: `up_refuses_an_untested_version_of_etcd_...` | **Gone** |
| `cli`: `a_failed_up_shows_the_log_...` | The servers die of a bad `SKYWEAVE_LOG`, where etcd was a script that exited |
| `cli`: `a_cluster_lists_its_real_processes_...` | It knows a member's command line by `--peer-listen`, and not by etcd's `--data-dir` |
| `cli`: `no_port_serves_a_caller_without_credentials` | The members' own port must now refuse a gateway too |
| `test_a_gateway_that_starts_gets_into_ports_that_are_full_of_strangers` | It limits the files of the member itself, and not of its front |
| `test_a_member_of_the_ledger_ends_with_its_front_...` | **Gone** with the front |
| `test_a_member_that_has_returned_deletes_its_old_data` | `test_a_member_that_returns_again_and_again_keeps_no_old_data` |
| the audit | It finds the leader by the new metric, and damages `*.log` and `label` in place of `*.wal` and `db`. A copy of a disk may no longer fail on files that the guard deleted |
| the simulation's `upset_etcd` | `upset_ledger` kills members, sticks their disks, and gives them old or empty ones. Its members tick every 100 ms |
| the simulation's counts of "stale reads of etcd" (275) and "transactions applied late" (825) | "stuck disks of the ledger" and "old or empty disks of the ledger", 275 each |
