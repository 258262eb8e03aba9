# A very slow upload is ended as idle

**Found by** an independent tester of the cluster's core.

**How it showed.** A batch whose bytes never stop is ended if one message of 8 MiB takes longer than `--end-idle-after`. With the default, that is under 112 kbit/s.

**Cause.** The gateway times whole messages, and not bytes.

**Fix.** The wait begins anew whenever the stream asks to be polled, which it does when bytes have come. So no port has to report its frames, and the rule holds for batches, uploads and restores alike. Empty batches still count for nothing.

**Test.** `a_batch_is_not_ended_while_the_bytes_of_its_next_message_still_come`, in [`stalls.rs`](../../crates/gateway/tests/mishaps/stalls.rs).

**Cost.** One small allocation for each message that a gateway receives.

**Independent check.** The tester only ran the old script, and the slow batch was stored.
