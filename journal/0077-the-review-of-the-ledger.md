# What an independent review of the new ledger found

A reviewer who had not written the code read commit 1101e1f, with the source of raft 0.7.0, and ran nothing. Its verdict was that the ledger
was **not yet as safe as the old one, and that findings 1 to 5 must be mended before it is released**. Paths are under `crates/consensus/src/`,
or under `crates/launcher/src/ledger_member/` if they begin with `l/`. The members are m0 to m4.

## The findings

### 1. A cold start believes a replaced machine, and loses an acknowledged entry

A join needs three members to vouch, but "all five" in a cold start was judged by the founder's addresses alone (`member/cold_start.rs`).
m4 is replaced and m0 is never told. X is acknowledged by m1, m2 and the new m4. All lose power, two disks (m1, m2) are emptied, and the new m4
boots slowly. m0 hears five, of which one is the old m4, and begins an epoch without X. With three wrong addresses, two epochs can commit at once.
The simulation hid this, for it counted a place as a bad disk while any machine had a stale address for it.

**Open (1).** Have the others confirm each identity that the founder counts.

### 2. An interrupted move, a return to the old build and a second move delete what was acknowledged in between

The founder converts, and the move stops before it serves. The old build then serves for days on the untouched etcd folders. At the second move, the
stale conversion beats every etcd log, all copy it, and all delete their old files (`member/saving.rs`, `member/watching.rs`).

**Open (2).** Put etcd's end in the label, and neither offer the new log nor delete anything if the old files have gone beyond it.

### 3. A leader with a full or stuck disk can hand over to a dead member for ever

`Running::tick` chose the follower with the greatest `(matched, identity)`, and began again in the very call in which the library gave up.
If that follower is dead, the leader takes no entry and still sends heartbeats, so three healthy members serve nothing.

**Open (3).** Take the followers in turn, or step down. Test it with a disk that is stuck for good, and each follower killed in turn.

### 4. The move never ends if writing the converted log takes more than two seconds

The converted log is one save, `flush` fails after `STUCK_AFTER`, and the founder converts again. No cold start ends on disks whose sync takes over a second, either.

**Open (4).** Let "stuck" mean that no single call of the disk has ended for that long. Test it with a large stub `Heritage` on slow `MemoryDisk`s.

### 5. The move can choose a damaged database over a sound one, and then deletes the sound one

Only m2, m3 and m4 have some entries. m3 is emptied, and a bit flips in m4's database. The digests differ one against one, so neither is outvoted
(`heritage.rs`), and m4 wins by its place. A flipped value stops every gateway, and a flipped key drops its entry silently.

**Open (5).** Wait for a person if two digests differ and there is no majority.

**Also open.** Check each inline entry's own trailing xxh3, and the database against etcd's log where that still has the request (`l/etcd_files/entries.rs`).
A flipped bit in the prefix of a stored `.../head` is reported as "several clusters share this etcd", so the member exits instead of counting as damaged.

### 6. A gateway's bytes can exhaust a member's memory, or leave an entry that nobody can read

It needs a gateway's certificate, and an honest gateway sends none of it.

**Open (6).** Nothing checks that a proposal's data fits in a piece, so an entry of nearly 16 MiB commits and then breaks every link that carries it (`member/serving.rs`).
`pieces` may name one piece millions of times. A checkpoint's position is not checked against the head, and two false ones hide every later entry.

**Also open.** One connection can have 4,096 reads each push a reply of 1 MiB, as `is_full` is tested only before a request is read. 4,096 calls may each hold
16 MiB, and connections are not limited (`l/ports.rs`, `l/frames.rs`). The gateways' port needs frames of about 1 MiB, and one budget in bytes that reserves each reply. Test it in `strangers.rs`.

### 7. A joiner can start Raft with a roster that is several changes older than its log

J is admitted, copies two later changes of voters from one member, and fails to take its seat. Its next try copies from a member that lags, keeps the
longer log, and starts with the older roster (`member/waiting.rs`). With that member and a replaced machine it can then commit beside the real quorum.

**Open (7).** Go on only if the log has no change of voters beyond what was copied.

### 8. A follower with a full or stuck disk grows without bound

It keeps all that the leader sends in memory, and can cut nothing (`member/running.rs`).

**Open (8).** Drop `MsgAppend` while too much is unsaved. Test it with one disk stuck through many folds.

### 9. Smaller findings, all open

- Mending can fill a disk (`files/mod.rs`). With less room than the log takes, each try adds part of a copy and deletes none. Delete a failed try's files.
- One member's `--presume-lost` decides for all (`plan_any_cold_start`), where three had to have it. The flag is also read again after every halt,
  though a comment says that it holds for one start. Require it of a quorum, or say so.
- Two conversions can share a base mark (`log_of` in `heritage.rs`). After an interrupted move with another founder, a follower keeps the first one's
  `trimmed` and `needs`, and may serve a gap. Put the epoch in that checksum.

## Tests that became weaker, all open

| test | what is wrong, and what would mend it |
|---|---|
| `the_replacement_is_remembered_...` | It asserts that the old machine votes again, and waits until m3 has everything, so no entry is at stake. The review did not accept it. Put the schedule of finding 1 in `old_address.rs` |
| `a_member_whose_address_leads_to_another_machine_calls_nobody` | It was deleted and not replaced. Such a machine can collect pledges |
| `outlast_leaders`, both | `until_voting(&ALL)` removes all overlap of a return with the next blow. Wait only for the victim before last |
| `catches_up_before_it_votes`, both | m1 and m2 now die after m0 votes, which 0075 does not say. Add that, killed earlier, it recovers once all five answer. The folder's mode 0700 is no longer checked |
| `a_member_that_stopped_at_any_step_...`, `the_data_that_last_served_...`, `a_member_that_dies_while_returning_...` | Fixed steps became sleeps. Stop at each call of a `MemoryDisk`. The move's use of `etcd.previous`, `.incoming` and `.outgoing` is untested |
| `a_record_..._passes_for_another_kind`, `..._lost_the_name_of_its_newest_snapshot`, `..._applies_entries_twice_is_outvoted` | They were deleted, but the move runs that code. Port them to the archive |
| `a_damaged_chunk_is_refused`, `a_damaged_checkpoint_is_refused` | The same check in `l/etcd_files/entries.rs` has no test |
| `assert_nothing_is_left`, in two tests of folding | It allows 13 MiB, and a leaked value is under 1 MB. Count the slots |
| the audit's `fill` of members | A member has zeroed files in hand, and may never meet the full disk. Assert that it said "cannot write" |
| the audit's `damage` and `cut_short` | They always spoil the label too, so a damaged log beside a sound label is never tried |
| the cluster simulation's `roll_back` | `last_kept` is the highest index in any member's memory, so an append at or below it goes unseen |
| the count of "transactions applied late" | Nothing shows that late copies of a proposal are reached. Count those that find their name, or are `Overtaken` |
| `a_returning_member_does_not_copy_a_damaged_log` | It can hardly fail, as copies come from memory |

No seeded simulation has a `Heritage`, and `l/etcd_files` has no unit test. Nothing tests a cluster of 5aa71dc, old and new members together, or an etcd disk
that returns after the move. The review did not read `l/etcd_files/bolt.rs` or `log.rs`, and did not compare the tests in `crates/cli/tests`.

## What held

The review found no fault in these: finding copies of an append by name; refusal against doubt; shared pins and read indexes; votes that are sent unsynced; the two
rounds of pledges, given right addresses; torn tails and failed syncs; the order of label and slots; a snapshot before its checkpoint; and the ports' defence against strangers.
