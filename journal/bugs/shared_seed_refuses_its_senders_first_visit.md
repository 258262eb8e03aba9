# A shared seed refused its sender's first visit

**Found by** an independent tester.

**How it showed.** A private catalog was seeded and shared for writing. The guest's first visit was `NotFound`.

**Cause.** The check of a write needed a catalog of that very name, though the grants are on the seeded objects until the first batch.

**Fix.** It accepts objects that the sender may see. The grant to write is checked after that, as before.

**Test.** `test_a_sender_with_a_grant_on_seeded_objects_may_send_their_first_visit` failed on release 0.6. It also checks that a stranger is still told `NotFound`.

**Cost.** None.
