# One sender's idle batches shut out everybody's visits, even once it was revoked

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `one_sender_shuts_out_visits` begins 320 batches, and sends no rows.

**The cause.** A gateway's 256 places for batches went to whoever came first, and a token was checked only when a call
began.

**The fix.** The port shares those places among users by the usual rule. The credentials of a call that is still sending
are checked again every second.

**The test.** `test_one_senders_idle_batches_leave_places_for_others_and_end_when_it_is_revoked` in
`tests/sharing/test_gate.py`.

**The cost.** One user can have 128 batches at a gateway at once, and not 256. A further one is refused at once, and the
client tries again.

**Independent check.** The script passes, but it revokes the sender first, which alone would free the places. The test also stores a visit before it revokes,
and counts the 128 batches that were let in.
