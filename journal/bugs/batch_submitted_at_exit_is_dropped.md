# A batch that an exit handler submitted was dropped

**Found by** an independent tester of the clients.

**How it showed.** A pipeline flushed its last rows through `submit` from `atexit`. It exited with 0, and they were not stored.

**Cause.** Only a thread that is no daemon kept Python waiting, and Python joins those before it runs exit handlers.

**Fix.** Once the program has ended but for its handlers, daemons and batches, `submit` stores its batch before it returns (`is_too_late` in `_outbox.py`). A thread that a handler starts looks like any other, so our own handler waits for its batches.

The test found a neighbour. If the handler's batch is the program's first, pyarrow imports pandas, which imports a module of the standard library that refuses to load at exit. We now import that module with the package.

**Test.** `test_batches_that_exit_handlers_submit_are_waited_for`, in `tests/test_submit.py`. It fails on 5727d02d.

**Cost.** Batches that are submitted at exit go one at a time.

**Independent check.** Handlers, late threads, pools and asyncio held. But the first fix lost batches: a callback that submitted the next one got a finished future, so a chain of 600 recursed until Python stopped it at 327. It is now never too late for a callback (`test_a_chain_of_callbacks_is_sent_to_its_end`).
