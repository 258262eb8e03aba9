# Stores with tens of thousands of batches used up their process's memory mappings

**Found by** the independent search of commit 5aa71dc.

## How it showed

`mapped_packs_use_up_the_process` and `many_batches_run_out_of_mappings`. A query failed and blamed a sound file, and the program could no longer allocate an array.

## The cause

Linux allows a process 65,530 mappings. Each store kept up to 16,384, however many stores were open, and a match kept one for every file of its cell.

## The fix

The process counts its mappings. Once its stores have half of the allowance, no new one is kept: a read copies and checks the columns that it needs, and unmaps the file.
A store's open packs are also limited to 512 MiB of directories and arrays (`store/src/open_packs.rs`), where they were limited only by their number.

## The tests

`more_packs_than_a_process_can_map_are_read_at_once_and_leave_it_room` in `crates/store/tests/open_packs.rs`,
and `packs_with_very_many_columns_are_kept_open_only_a_few_at_a_time` in `crates/store/src/open_packs.rs`.

## What it cost

Past 32,768 mappings, each read opens its file again, which is slower. An embedded store still merges its segments only when it is opened.

**Independent check.** Both scripts pass: five handles answered, and a match among 66,000 batches gave its 296 pairs. `many_batches_run_out_of_mappings` twice ran out of
its 900 s on a crowded disk, and then passed with its folder in memory. Its first 7,500 batches take as much processor time as on `5aa71dc`. The fix was read, and no other attack was run.

**A second independent check.** Each test fails with its part of the fix taken out. `many_batches_run_out_of_mappings` again ran out of its 900 s on a crowded disk, having used only 97 s of processor time.
With its folder in memory it passed, in five minutes on a busy machine. There the same 66,000 batches still made `5aa71dc` run out of mappings. The script is slow because each batch takes seven syncs, and because a batch
costs more as its cell fills with unmerged ones: about 2 ms of processor time at first and 10 ms at the end on `5aa71dc`, and 3 and 10 ms now.

The fixes of the embedded ledger did add to that. Three alternating runs of 1,500 one-row batches took a median of 2.45 ms of processor time for each on `5aa71dc`, and 3.14 ms on `aa8d266`.
A batch now makes and deletes [the file that remembers the last entry](folder_copied_over_a_store_loses_batches.md), and looks at it in each call. On the crowded disk, the time on the clock was lost in the noise.
Four threads also made 7.9 syncs for each batch instead of 7.1, because one thread synced again what another had just committed. That has been mended.
