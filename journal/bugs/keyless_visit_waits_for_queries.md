# A file without a key waited for its user's queries

**Found by** an independent tester of the clients.

**How it showed.** While its user had their share of slow readers, such a visit waited out its timeout and was refused as overloaded. With a key it was stored at once. This was a regression.

**Cause.** [The look for its rows](../0571-reruns-without-a-key.md) was an ordinary query, and needed a query's place.

**Fix.** That search is now part of the write. It goes on the connection for visits, takes one of a batch's places, and draws on the memory for receipts. Only a plain search of a region may ask for that, and only with the right to write to its catalog.

**Test.** `test_a_file_without_a_key_waits_for_no_place`, in [`test_planning.py`](../../tests/sharing/test_planning.py), fails without the fix.

**Cost.** A writer's searches can now run at a visit's priority, as the matches of its batches always could. The look makes one call fewer.

**Independent check.** The finder's script passes, and twelve keyless files sent at once into a dense catalog each took under a second.
