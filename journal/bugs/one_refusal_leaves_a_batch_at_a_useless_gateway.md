# A batch that a sound gateway called outdated went on to a useless one

**Found by** an independent tester of the cluster's core, three times in a record of 13,000 calls.

**How it showed.** One of two gateways answered pings but lost large packets. After a drop, the sound one told a batch to come again with a later version. The batch went to the other, and timed out there.

**Cause.** Every refusal that may pass sends a call on to the next gateway, and the last one of a round is waited for as long as it answers pings.

**Fix.** A gateway that only wants a later version is asked again at once.

**What is left.** A batch that the sound gateway refuses as overloaded can still wait at the useless one.

**Test.** `a_batch_that_a_drop_has_outdated_is_sent_again_to_the_gateway_that_said_so` in `crates/client/src/sending.rs`. The tester's script needs a firewall, and was run by hand.

**Cost.** None is known.
