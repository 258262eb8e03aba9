# Batches that were scattered over the sky made a segment in every cell, until a gateway or a node ran out of memory

**Found by** the independent search of commit 5aa71dc.

## How it showed

`scattered_batches_fill_memory`, also with `dropped` and `parts`. Batches of 5,000 rows made 2,500 segments each, and a process passed 4 GiB within three minutes.

## The cause

The steward records at most 10,000 merged segments a second, and nothing slowed the senders. The parts of a load were never merged before it was whole.
A catalog of one batch has nothing to merge with, and keeps its segments for 30 days after it is dropped. A node also kept 16,384 packs open, however large their directories were.

## The fix

- Senders are [slowed and refused](flood_stops_queries_and_healing.md). Batches that a gateway is still staging count as well, or 256 could take the same room.
- The steward merges the parts of an unfinished load, so a load of any number of parts gets through.
- Small segments that no merge can remove have a limit of their own. Past it, a batch that would add over 1,000 is refused, and told to drop and expire catalogs.
  Visits and catalogs of one region still pass, up to a last limit of 3,000,000, which is what a gateway has memory for.
- Open packs are [limited by what they take](mapped_packs_use_up_the_process.md).

## The tests

In `crates/cluster/tests/mishaps/debt.rs`: `batches_that_come_at_once_cannot_all_take_the_same_room`,
`the_parts_of_a_load_are_merged_before_it_is_whole_so_that_any_number_get_through` and `dropped_catalogs_refuse_only_scattered_batches_and_only_until_they_expire`.

## What it cost

[The limits](../../docs/operating/operations.md#small-segments) are new. On 400 nodes, the reference sky and its nights leave at most three small segments of each of three catalogs in each of some 60,000 cells,
and nearly always one. That leaves room for about 35 more small catalogs that cover the whole sky, dropped ones included. Once that room is used up, a large catalog is refused too
if it is sparse enough in places to make over 1,000 small segments in one batch or part.
A load whose parts are each scattered over the sky goes only as fast as they are merged.

**Independent check.** The script was run once in each form. The plain one stayed under 118,000 segments, `parts` under 111,000, and `dropped` under 412,000, with 72 batches refused.
No process had over 763 MiB. Catalogs of four batches each [got round both limits](small_catalogs_pass_between_the_limits.md), which is now fixed.
[The audit of 30 machines](the_audit_of_thirty_machines.md) showed that a visit to a finely split field can touch over 1,000 cells, and would have been refused as scattered.
All the cells in one place of about a square degree now count as one. The test is `a_visit_to_very_many_small_cells_is_not_taken_for_a_scattered_batch`.
The entry had said that large catalogs are not limited, which was not so.

With the limits taken out, seven tests in `debt.rs` failed, among them those of batches that come at once, of parts and of dropped catalogs. [The script was run again](../the-scripts-that-stalled.md) in each form.
