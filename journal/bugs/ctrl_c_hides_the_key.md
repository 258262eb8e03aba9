# Ctrl-C in an ingest without a key threw away the key that had been made

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `ctrl_c_hides_the_key`, Python is interrupted just after its batch was committed. The `KeyboardInterrupt` did not
say which key the batch had, so it could be neither looked up nor retracted, and running the line again stored every row twice.

**Cause.** The key was made deep in the Rust client. Its error named the key, but Python raised the interrupt in that error's place.

**Fix.** Python makes the key before anything is sent. Whatever interrupts the call, at any point up to its return, gets the key as its
attribute `key`, and an `OutcomeUnknown` that names it as its cause, so the traceback shows it too.

**Tests.** `test_an_interrupt_that_comes_after_the_commit_carries_the_key_that_was_made` and
`test_the_traceback_of_ctrl_c_names_the_key_that_was_made`, in `tests/test_streams.py`.

**Cost.** None.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. 300 ingests were each given an interrupt at a random moment. The 186 that were cut short named a key, and were sent again with it. No batch was stored twice.
