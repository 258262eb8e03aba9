# A batch that waited was told `Unavailable` after its key had been stored

**Found by** an independent tester.

**How it showed.** A batch waited in its sender's backlog while another connection stored its key. Over two seconds later, the first call said that the batch was not stored.

**Cause.** The client looked for the key when 40% of the timeout had gone, gave up at 80%, and took that old answer for a last look.

**Fix.** It looks only after it has given up, and has the last 20% of its time for that. The early look and its timer are gone.

**Test.** `a_key_that_is_stored_while_its_batch_waits_is_not_said_to_be_unused`, in the client's `session.rs`.

**Cost.** The look has less time than it had, so where gateways hardly answer, more such calls end with `OutcomeUnknown`. One connection still has only one such call under way, and makes at most ten a second.
