# A hand-made schema of a few kilobytes decoded to gigabytes

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `small_schemas_fill_memory` and `schema_bomb_kills_gateways` send schemas whose columns are all the
same bytes.

**The cause.** Arrow's verifier lets any header stand for up to 2 GiB, and a call may have any number of headers.

**The fix.** `verified_message` in `ledger/schema_bytes.rs` gives each header a budget in proportion to its own length,
so a whole message has one too. Schemas in notes, in parcels and in Flight SQL's parameters all pass it. A long note is
charged for what it grows to.

**The test.** `test_a_schema_that_repeats_its_own_bytes_is_not_decoded` in `tests/sharing/test_gate.py`.

**The cost.** A note of over 64 KiB is charged 16 times its size, so one user can send a gateway only two of the largest
coverage maps at a time. Further ones are tried again.

**Independent check.** Both scripts pass, and the second makes sure that its message is still understood. Its test failed on 5aa71dc.
Padding still earned a header room to repeat itself, and one message took a node from 90 to 464 MiB. A message may now have 16 MiB of schemas and
2 million arrays, as `test_a_pass_does_not_get_a_long_note_or_schema_decoded` shows for the first. A note of 31 MiB that lists empty names also took a gateway
750 MiB for a moment, which is [a bug of its own](empty_names_fill_a_gateway.md).
