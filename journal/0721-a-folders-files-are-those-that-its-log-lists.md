# A folder's files are all listed, and are those that its log lists

## The problem

A table is "the files under this path", and that was wrong in two ways. An object store that knows only the first ListObjects gave 1,000 files of 1,200, which were stored as the whole. And a Delta Lake folder gave the files that its log had removed, because we skip `_delta_log` for its underscore.

## Listings

`object_store` does not read `IsTruncated`, and takes a page without a token for the last. We could have asked once more with `start-after`, but an old server ignores that too, and back-ups list through another call.
So the check is under both, in the HTTP client that `crates/s3` gives to the library: a page must be a complete `ListBucketResult` that is not truncated or has a token. That also refuses a proxy's page of HTML with the status 200.

The same client replaces the limit of 30 s for a whole request, under which a back-up needed about 210 Mbit/s. An answer may now take any time while its bytes flow. The library hides an upload's progress, so that gets 30 s and its size at 64 KiB/s.
The price is that a server which takes 100 MB and then hangs is noticed after 27 minutes. Multipart uploads would bound that, but leave parts behind when they are killed.

## Table formats

| option | what happens |
|---|---|
| Refuse any folder with a log | A Delta table that was only appended to was read rightly before, and would now be refused. |
| Refuse a Delta log that has a `remove` | It needs the log parsed, and still reads files that were never committed. |
| Link the formats' own libraries | Each brings its own version of Arrow, for a rare input. |
| **Replay Delta's commits, and refuse the rest** | About 100 lines. |

We replay only JSON commits, from the first. Checkpoints, deletion vectors and mapped columns are refused by name.

The log is looked for above each file that was found, and not only in the folder that was named. An Iceberg folder was already refused for its `.json` files, but our message advised `'**/*.parquet'`, which then read its dead files. Naming a partition did the same.
In a bucket this takes five small listings for each level above the prefix. A user who may not list there is not protected.

## Where the bucket is

A profile's `services` section was ignored, and so was the whole profile once keys were in variables. Our own advice for a signed-on profile was to export its keys, which sent a site's data to Amazon.
The mistake was to make one choice of two. Who signs and where the bucket is are now decided apart, each in the order of AWS's tools. A profile or a section that is named and missing is refused.
