# An independent check of following, replacing, changing columns and the members of the ledger

**The problem.** Since 9d90355, the ledger's members, drains and the claiming of empty disks had changed. `follow`, `batches`, `search(batch=)`, `replaces` and `evolve` were new, and no night used them.
The check was made by someone who wrote none of that.

## The new night

It is [`tests/audit/changes`](../tests/audit/changes). Three senders add columns, widen one, race to replace the same few batches, retract, and send old batches again. Two in five first attempts have a timeout so short that many end in doubt.
One follower keeps a single iterator all night. Another keeps starting afresh from its saved place, also in the middle of a version. A reader lists the batches and searches the catalog, whole and by batch.

The truth is worked out only from what the senders were told. Arrow's own promotion of schemas gives the expected columns, so the check shares no code with the product. The tests falsify a real record in 17 ways, and each is caught.

It is a night of its own, and not a new role in the old ones. Their history takes a version to be one change and a catalog to have one set of columns, and changing that would have changed every existing check.

Two things were wrong with it at first:

- The first play of seed 4510 reported ten failed calls. All were the night's own mistake: it opened `follow` with a timeout of one second during an outage, and took the refusal for a fault. The follower now tries again, and must still get every change by the end.
- No visit went straight to the nodes, though I had made some large enough. They were spread over four fields, and a gateway relays those that are thinly scattered. A count in the tally showed that. The night now uses the crowded patches of the direct nights.

## What was played

The machine was shared with several builds, and its load average was between 55 and 760 on 32 cores. So the waits mean nothing.

| commit | night | seed | calls | faults | violations |
|---|---|--:|--:|--:|--:|
| `c66f848` | `outages` | 4501 | 5,227 | 11 | 0 |
| `c66f848` | `empty disks` | 4501 | 5,957 | 10 | 0 |
| `c66f848` | `partitions 1` | 4501 | 6,513 | 10 | 0 |
| `c66f848` | `partitions 2` | 4501 | 9,916 | 10 | 0 |
| just before `fe2277f` | `changes`, with the mistake above | 4510 | 1,198 | 8 | 10, all the night's own |
| just before `fe2277f` | `changes`, with no direct visits | 4510, 4511 | 1,899 | 16 | 0 |
| `fe2277f` | `changes` | 4512 | 1,071 | 8 | 0 |
| `fe2277f` | `changes` | 4513 | 1,335 | 8 | 0 |
| `fe2277f` | `changes` | 4514 | 1,255 | 8 | 0 |
| `fe2277f` | `damage and change` | 4504 | 10,135 | 10 | **1** |
| `fe2277f` | `direct: five racks` | 4503 | 5,495 | 15 | **1** |

**The direct night failed on healing,** and was not played again. After `restart everything with an old rack`, health did not come within 120 s, so its remaining faults were not played. The ledger's members were all back within 11 s.
The steward then had 25,894 endangered segments. It had 15,507 after 103 s, and none after 158 s. Meanwhile the load average was between 470 and 760, tasks waited for the disk nine tenths of the time, and the gateways reported slow disks 245 times.
So this looks like [healing on a crowded machine](bugs/crowded_machine_heals_too_slowly.md), but nothing proves that. Every answer and receipt of that night was right.

**`damage and change` failed on a drain,** under much the same load, and was not played again either. The node had not left after 120 s. The steward's repairs were still shrinking, from 2,665 segments after a minute to 164 near the end, and none was endangered.
Every answer of that night was right too. Night 4513 held, but one of its waits for health took 114 s. Its logs were not kept, so the cause is unknown. All three should be played on an idle machine.

The four nights of seed 4501 checked 3,633 batches, 7,967 receipts, 3,650 answers and 989 statements. 2,918 of their ingests ended in doubt.
Night 4512 had 109 replacements, 75 that were refused, 29 direct visits and 955 changes that were followed.

The trials of single changes are in their own entries: [the ledger's members](0080-one-process-for-each-member.md#independent-check), [the replaced machine](bugs/member_keeps_an_old_address.md),
[drains](bugs/confirmed_drain_is_undone.md) and [empty disks](bugs/old_gateway_claims_new_nodes.md).

**Not played:** `old disks`, which was stopped for lack of time, the rough nights, the web's night, full and failing disks, expiry, back-ups, floods and an upgrade. The new night has no partitions, no drops and no loads in parts.
[The list of promises](../tests/promises.md) marks what rests on those as held earlier, or as resting on its tests.

## The list of promises

It had become mostly a diary, which is now in [the next entry](0116-the-nights-before-9d90355.md). Its "held" did not say whether the build in hand had been checked, so there is now a second result, "held earlier".
P97 and P101 are no longer marked as broken. One of their three bugs was fixed. The other two are files with the very bytes of sound ones, and are now the limits L48 and L49.
