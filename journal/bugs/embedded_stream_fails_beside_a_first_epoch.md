# A sound stream was refused when another batch declared the epochs

**Found by** an independent tester of the fixes to writes.

**How it showed.** It was `Unavailable`, and a stream cannot be sent again.

**Cause.** [Our own fix](direct_visit_with_a_null_epoch_is_stored.md) sent back every batch that was cut before the declaration.

**Fix.** Whoever takes in rows notes whether any would fail that check, and only such a batch is sent back.

**Test.** `test_a_stream_that_a_declaration_overtakes_is_stored_only_if_it_is_sound`, in `tests/test_motion.py`.

**Cost.** One more pass over the epochs and motions of a catalog that has not declared them.
