# Restoring a few megabytes of a catalog with very many columns took gigabytes

**Found by** the independent search of commit 5aa71dc.

## How it showed

`restoring_a_wide_catalog_takes_gigabytes`. A back-up of 19 MB in 1,300 columns and some thousands of cells took about 4 GiB to restore.

## The cause

Segments were gathered until their values came to 32 MiB. Each also had an array for every column, and its own copy of the schema. An ingest grouped its segments in the same way.

## The fix

Both now count [what the columns take](merging_a_wide_catalog_takes_gigabytes.md) in the size of a group. The segments of a restore share their catalog's schema.

## The test

`a_few_rows_with_very_many_columns_are_neither_stored_nor_restored_all_at_once`, in `crates/cluster/tests/mishaps/wide.rs`.

## What it cost

A batch that is wide or touches very many cells is staged in more groups, each with a file and a sync on its nodes. With eight columns, a group has up to 5,000 segments.

**Independent check.** The script passes: 19 MB in 2,550 cells were restored in 430 MiB. The fix was read, and no fault was found in it.
[Other uses of a wide catalog](merging_a_wide_catalog_takes_gigabytes.md) were tried too.

The test was later seen to fail with the fix taken out.
