# A daemon that called `submit` kept Python from exiting

**Found by** an independent tester of the clients.

**How it showed.** A program whose daemon thread submitted 400 batches a second went on storing them after its main thread had ended.

**Cause.** Python waits for the outbox's thread, which ended only when no batch was under way. The daemon always had one more.

**Fix.** The rule of [the batch that was submitted at exit](batch_submitted_at_exit_is_dropped.md) covers it: the daemon's later calls no longer use the outbox. We did not stop daemons when the main thread ends, because another thread of the program may still be waiting for their work.

**Test.** `test_a_daemon_that_goes_on_submitting_does_not_keep_python_alive`, in `tests/test_submit.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
