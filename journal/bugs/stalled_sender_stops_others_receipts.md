# One paused sender held up every other user's receipts

**Found by** an independent tester of the core.

**How it showed.** While one user's sender was paused with 110 large receipts under way, another user's visit of 50 rows took 22 s in place of 0.01 s.

**Cause.** All receipts were one user of their stock of memory, so the paused sender had all the credit.

**Fix.** Each sender has an account of its own in that stock, and the matches of groups have another. So each is sure of 64 MiB, as a user's queries are. Beyond that, all senders together still have the credit of one. The queries' rule would have doubled it, and a receipt cannot be ended when memory runs short.

**Test.** `one_senders_unread_receipts_hold_up_no_others_and_no_group`, in `crates/cluster/src/gateway/sharing/mod.rs`.

**Cost.** A visit looks its user up in one more map. Each further sender who stalls can hold about 80 MiB, for 30 s.

**Independent check.** An independent tester paused three users' senders in turn, each with 75 to 110 large receipts under way. A fourth user's visits of 50 to 20,000 rows took at most 1.8 s, and the gateway held 1.5 GiB at most when it was looked at.
A paused sender does keep its share of the gateway's batches. Beside one, 25 of another user's 110 large batches were refused as `overloaded`, and none was when the first sender was killed instead.
