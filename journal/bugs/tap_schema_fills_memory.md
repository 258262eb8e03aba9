# Queries of TAP_SCHEMA took gigabytes when columns had long descriptions

**Found by** a developer or a checker (the record does not say which).

**How it showed.** There were 1,200 columns with descriptions of 16,000 bytes. Four users asked 120 times at once for a count of `TAP_SCHEMA.columns`, and the gateway grew by 1,817 MiB.
An earlier run had seen 2.8 GiB. Neither passed 4 GiB.

**Cause.** That table comes with each statement as an upload, in batches of 1,024 rows however long those were. A batch was copied several times before anybody was charged for it.

**Fix.** A batch ends at 128 KiB (`web/tap/tap_schema.rs`). What has been received is charged to its user's working memory, as it was, and goes to disk beyond that.

**Test.** `long_descriptions_come_a_few_at_a_time`, in that file. With the limit on a batch's bytes taken out, it was seen to fail on the size of a batch.
The same 120 queries now make the gateway grow by 1,156 MiB, and four users may have about 800 MiB of working memory.

**Cost.** None is known.

**Independent check.** With 3,000 such columns, twelve users asked 240 times at once. The gateway's peak was 1,880 MiB. 78 calls got the right count, and the other replies that were looked at said that their user's share of queries was full.
