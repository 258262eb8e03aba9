# What an independent review of the new ledger found

A reviewer who had not written the code read commit 1101e1f, with the source of raft 0.7.0, and ran nothing. Its verdict was that the ledger
was **not yet as safe as the old one, and that findings 1 to 5 must be mended before it is released**. Paths are under `crates/consensus/src/`,
or under `crates/launcher/src/ledger_member/` if they begin with `l/`. The members are m0 to m4.

## How the fixes were checked

Each test that is named under a fix is in `simulation/schedules.rs`, and was seen to fail on the code as it was and to pass afterwards.
All 33 tests of the crate pass, so the 14 planted faults are still caught. Seeds 0 to 5,999 pass under the stricter rule about stale addresses, with 3,573 replaced machines and a longest
failover of 293 ms. But the code from before the fixes also passes seeds 0 to 1,499 under that rule. So those seeds do not reach finding 1, and only its fixed schedule guards it.

The tests with real members and those of `crates/ledger` were run later, and passed. Nobody but their authors has read the fixes, or the tests that were made strict again.

## The findings

### 1. A cold start believes a replaced machine, and loses an acknowledged entry

A join needs three members to vouch, but "all five" in a cold start was judged by the founder's addresses alone (`member/cold_start.rs`).
m4 is replaced and m0 is never told. X is acknowledged by m1, m2 and the new m4. All lose power, two disks (m1, m2) are emptied, and the new m4
boots slowly. m0 hears five, of which one is the old m4, and begins an epoch without X. With three wrong addresses, two epochs can commit at once.
The simulation hid this, for it counted a place as a bad disk while any machine had a stale address for it.

**Fixed.** Before it asks for a pledge, the founder has every member that it counts call every other, and begins only if all find the processes that it
found. The review suggested three of the other four. That would not do, for three old machines and one misled member confirm each other. The price is that one wrong
address now holds up a cold start until it is corrected, and the founder's log names it. `a_cold_start_does_not_count_...` plays the schedule, and failed with "the
acknowledged entry (9, 4) is lost". The seeded simulation now counts a disk as good once its member votes, whatever addresses are stale.

**Closed later.** If every member had the old address, the old machine still passed for the member. [A record on disk](0078-remembering-a-replaced-machine.md) now stops that, and a seeded fault aims at it.

### 2. An interrupted move, a return to the old build and a second move delete what was acknowledged in between

The founder converts, and the move stops before it serves. The old build then serves for days on the untouched etcd folders. At the second move, the
stale conversion beats every etcd log, all copy it, and all delete their old files (`member/saving.rs`, `member/watching.rs`).

**Fixed.** A member's first label has the end of its old files. If they later end elsewhere, the member exits, changes nothing, and says what to do. It does so even if its
own log is not whole, because the stale conversion may be on a member that the old build never ran on again. Three members have a label before anyone converts, and the old build needs three, so one of them
notices. `a_move_that_the_old_build_has_overtaken_...` tries both cases, and failed because the old files were deleted. The label's bytes changed, and no release has written one.

That left a gap if a person cleared only the members that complained, or presumed them lost. So the log's base now carries the end of the old files, and neither a cold start
nor a join goes on if some member's old files end later ([0155](0155-what-the-move-checks.md)).

### 3. A leader with a full or stuck disk can hand over to a dead member for ever

`Running::tick` chose the follower with the greatest `(matched, identity)`, and began again in the very call in which the library gave up.
If that follower is dead, the leader takes no entry and still sends heartbeats, so three healthy members serve nothing.

**Fixed.** A handover that fails goes to the next follower. `a_leader_with_a_stuck_disk_...` sticks the disk for good and kills each follower in turn. Before, no append ended within two seconds.

### 4. The move never ends if writing the converted log takes more than two seconds

The converted log is one save, `flush` fails after `STUCK_AFTER`, and the founder converts again. No cold start ends on disks whose sync takes over a second, either.

**Fixed.** A disk is stuck only if no step of a save (a new file, a write or a label) has ended for two seconds. `a_move_ends_though_...` moves about 20 files' worth on disks that take 200 ms to sync. Before, the members never came up.

**Closed later.** A label is one step with two syncs, and [now has twice the time](0079-what-a-member-may-be-made-to-hold.md).

### 5. The move can choose a damaged database over a sound one, and then deletes the sound one

Only m2, m3 and m4 have some entries. m3 is emptied, and a bit flips in m4's database. The digests differ one against one, so neither is outvoted
(`heritage.rs`), and m4 wins by its place. A flipped value stops every gateway, and a flipped key drops its entry silently.

**Fixed.** The members wait for a person if the founder's digest at some moment is contradicted by one member and confirmed by none. `a_move_waits_if_...` failed because
the old files were deleted.

Each member now also checks its own database, entry by entry and against etcd's log, and a flipped bit in a prefix counts as damage ([0155](0155-what-the-move-checks.md)).

### 6. A gateway's bytes can exhaust a member's memory, or leave an entry that nobody can read

Nothing checked a proposal's size, so an entry of nearly 16 MiB could commit and then break every link that carried it (`member/serving.rs`). A value could name one piece
millions of times, and two checkpoints with false positions hid every later entry. It needs a gateway's certificate, and an honest gateway sends none of it.

**Fixed in part.** A member refuses a proposal that is larger than a piece, that names a piece twice or more than 65,536 of them, or whose checkpoint is beyond the head.
`a_proposal_that_no_client_would_make_...` failed because all three of its proposals were committed.

**Closed later.** One connection could have 4,096 reads each push a reply of 1 MiB, 4,096 calls could each hold 16 MiB, and connections were not limited.
The port now has [one budget in bytes](0079-what-a-member-may-be-made-to-hold.md), which `floods.rs` tests.

### 7. A joiner can start Raft with a roster that is several changes older than its log

J is admitted, copies two later changes of voters from one member, and fails to take its seat. Its next try copies from a member that lags, keeps the
longer log, and starts with the older roster (`member/waiting.rs`). With that member and a replaced machine it can then commit beside the real quorum.

**Fixed.** The joiner brings its roster up to the end of its log, and starts only if it is still in it. All that follows the slot that admitted it was copied as committed. The review suggested
waiting instead, but the lagging members may need this very vote before they can catch up. `a_joiner_runs_under_the_newest_roster_...` has a scripted source, and failed with the old voters. It shows the wrong roster, and not the fork.

### 8. A follower with a full or stuck disk grows without bound

It keeps all that the leader sends in memory, and can cut nothing (`member/running.rs`).

**Fixed in part.** A member drops `MsgAppend` while its disk is full or stuck, so it holds at most what came in the two seconds before that was known. `a_follower_with_a_stuck_disk_...` failed with a log that grew from 4 slots to 228.

**Closed later.** That bound was a time, so a disk that was merely slow had none. It is [now a number of bytes too](0079-what-a-member-may-be-made-to-hold.md).

### 9. Smaller findings

- **[Closed later](0079-what-a-member-may-be-made-to-hold.md).** Mending could fill a disk (`files/mod.rs`). With less room than the log takes, each try added part of a copy and deleted none.
- **[Closed later](0079-what-a-member-may-be-made-to-hold.md).** One member's `--presume-lost` decided for all (`plan_any_cold_start`), where three had to have it. The flag was also read again after every halt.
- **Fixed.** Two conversions could share a base mark (`log_of` in `heritage.rs`). After an interrupted move with another founder, a follower kept the first one's
  `trimmed` and `needs`, and could serve a gap. The mark now depends on the epoch, and a unit test beside it failed before.

## Tests that became weaker

| test | what is wrong, and what would mend it |
|---|---|
| `the_replacement_is_remembered_...` | It asserted that the old machine votes again, with no entry at stake. **Now** the replacement has the last copy, the old machine must say that it is replaced, and nobody may start. A second test has only one member misled |
| `a_member_whose_address_leads_to_another_machine_calls_nobody` | It was deleted. **Now** `..._gets_no_pledge_and_no_vote` checks that such a machine changes no disk |
| `outlast_leaders`, both | It waited for all to vote between blows. **Now** it waits only for the victim before last |
| `catches_up_before_it_votes`, both | m1 and m2 die after m0 votes, and not before, which the design cannot serve through. **Now** `two_more_may_be_lost_between_...` kills and wipes them earlier, and all recover. The folder's mode is checked again |
| `a_member_that_stopped_at_any_step_...`, `the_data_that_last_served_...`, `a_member_that_dies_while_returning_...` | Fixed steps had become sleeps. **Now** real members are held between admission and vote by a label that cannot be written, and `simulation/disks.rs` stops a return at each call of its disk |
| `a_record_..._passes_for_another_kind`, `..._lost_the_name_of_its_newest_snapshot`, `..._applies_entries_twice_is_outvoted` | **Mended.** They run on the archived clusters, in `l/etcd_files/tests.rs` |
| `a_damaged_chunk_is_refused`, `a_damaged_checkpoint_is_refused` | **Mended** in the same file |
| `assert_nothing_is_left`, in two tests of folding | It allowed 13 MiB, and a leaked value is under 1 MB. **Now** the log may hold less than 288 bytes |
| the audit's `fill` of members | A member has zeroed files in hand, and might never meet the full disk. **Now** that room is taken first, and the members must say "cannot write" |
| the audit's `damage` and `cut_short` | They always spoiled the label too. **Now** they take the log, the label or both in turn. `cut_short` had cut only zeros, and now cuts what was written |
| the cluster simulation's `roll_back` | An append at or below the highest index in any member's memory went unseen. **Now** any entry of the new epoch is seen |
| the count of "transactions applied late" | Nothing showed that late copies are reached. **Now** 825 runs must have late copies of proposals, and 825 proposals that outlast their calls |
| `a_returning_member_does_not_copy_a_damaged_log` | It can hardly fail, as copies come from memory. **Now** a fixed schedule also damages the copy itself |

Only the fixed schedules have a `Heritage`, which is a stub. No seeded run has one, and `l/etcd_files` has no unit test. Nothing tests a cluster of 5aa71dc, old and new members together, or an etcd disk
that returns after the move. The review did not read `l/etcd_files/bolt.rs` or `log.rs`, and did not compare the tests in `crates/cli/tests`.

## What held

The review found no fault in these: finding copies of an append by name; refusal against doubt; shared pins and read indexes; votes that are sent unsynced; the two
rounds of pledges, given right addresses; torn tails and failed syncs; the order of label and slots; a snapshot before its checkpoint; and the ports' defence against strangers.
