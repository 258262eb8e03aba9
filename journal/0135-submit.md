# Keeping many batches under way from one Python process

A camera sends 1,200 batches a second, and each waits tens of milliseconds for its receipt. `ingest` blocks, so a pipeline in Python
needed hundreds of threads. The aim for `Sky.submit` was 2,000 batches a second from one process.

## The options

| | what it costs | verdict |
|---|---|---|
| a pool of Python threads that call `ingest` | each takes the interpreter's lock to prepare its table, ten times a second to look for Ctrl-C, and again for its receipt. The caller's arrays would be read after `submit` had returned | not built |
| an asynchronous `ingest` in the client | the retries, the repeats of old keys and the handling of doubt are written as blocking code, and would be written a second time | not built |
| the blocking `ingest` on native threads, which never run Python | a sleeping thread for each batch under way, and two more wake-ups | **chosen** |

One Python thread takes all the outcomes that are ready, and completes their futures. It lives only while something is under way. It is
not a daemon, so Python waits for it at exit, and a batch that was submitted is not dropped.

The threads are not those of the store's own runtime. A batch reads its table on one of those, so 512 waiting batches would have
left none to read with.

## Copying

Tables from NumPy and pandas are only lent, and a pipeline that fills one buffer again and again is the usual kind. So `submit` copies the rows
before it returns. `test_the_caller_may_reuse_its_arrays_at_once` holds that.

## What binds

It is the calling thread, and the cost is for each column, not each row. On a build at optimisation level 1, a batch of 55 rows and 110 columns took 0.95 ms
of that thread. In a profile, the largest parts were two Python loops over the fields, the copy, and taking the table through Arrow's C interface.
The loops now go over the types alone, and a schema with no notes is no longer passed across to look for them. The machine was too busy to show what that gained.

The threads were [later replaced](0210-a-thread-for-each-batch.md) by the second option above.
