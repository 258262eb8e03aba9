# A forked child was told that a stored batch was not stored

**Found by** a developer or a checker (the record does not say which).

**How it showed.** A parent stored a batch under a key, and forked. The child sent the batch again through the store that it had inherited, and got `Unavailable`.
For a key of one's own, [that promises](../../docs/concepts/guarantees.md#what-the-errors-mean) that the ledger does not have the key. It also invites the caller to try again, which could never work.
This was seen on `5aa71dc`.

**Cause.** A child has none of its parent's threads, so the client refuses every call at once. It chose the wrong error for that.

**Fix.** The error is `InvalidInput`, as it is for a store that has been closed. Its text still says to open the store again.

**Test.** `test_a_forked_child_is_told_to_open_the_store_again_and_can`, in `tests/embedded/test_processes.py`. It used to expect `Unavailable`, and now also repeats a key.

**Cost.** A program that caught `Unavailable` in order to open the store again must catch `InvalidInput`.

**Independent check.** It was only read. The changed test is as strict as before: it still asks for one kind of error and for its advice, and now does so for a second call. Nothing else in the code or the tests looks for that message.

The test was later seen to fail on `5aa71dc`, and with only the kind of error put back.
