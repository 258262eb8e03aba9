# A bulk load that was refused after a long upload was not tried again

**Found by** an independent check of another fix.

## How it showed

An independent check of the fix for `scattered_batches_fill_memory` refused a part a minute into its first attempt. The client gave up at once, though the refusal was only an overload.

## The cause

Without a timeout, a client waited out an overload for 30 s from the start of its call. That suited visits. But parts are now refused when merging is behind, which may be
known only once they have been sent and sorted. And when many loaders share what the steward can merge, each may wait minutes for its turn.

## The fix

A part, or a batch that is known to be larger than a visit, waits out an overload for an hour unless it has a timeout. Any other fault still ends it after 30 s, counted from the first.

## The test

`a_part_that_is_refused_after_a_long_upload_is_sent_again`, in `crates/client/src/session.rs`. It was seen to fail without the fix.

## What it cost

A loader without a timeout may wait an hour for a cluster that stays overloaded.

**Independent check.** The same bug was left for a table whose size is not known until it has been read, such as a CSV file. It is now tried for as long as a load is.
The test is `a_table_of_unknown_size_that_is_refused_after_a_long_upload_is_sent_again`, which was seen to fail without that. The cost is that a small CSV file with no timeout may wait an hour too.
