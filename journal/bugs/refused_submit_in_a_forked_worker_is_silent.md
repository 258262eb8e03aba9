# A forked worker's refused `submit` was never logged

**Found by** an independent tester of the clients.

**How it showed.** A worker of `multiprocessing` that kept its futures ended with code 0, and without a word.

**Cause.** The unread errors were logged by an exit handler, and such a worker runs none.

**Fix.** A worker logs them from one of `multiprocessing`'s own finalizers, and any later one as it comes.

**Test.** `test_a_forked_worker_logs_a_refusal_that_it_never_reads`, in [`test_submit.py`](../../tests/test_submit.py).

**Cost.** None.
