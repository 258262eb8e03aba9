# A reader of DuckDB 1 was stored in part

**Found by** an independent tester.

**How it showed.** Another thread ran a query on the reader's connection. The stream ended with no error, and the receipt was for one million rows of three.

**Cause.** DuckDB 1 closes a stream silently. In 14 trials with 1.4.5 it always filled the batch that it was making, by repeating its last rows, and then gave no more. So the stored part also had false rows.

**Fix.** Only a short batch proves the end. A reader is refused at its end, before anything is committed, if DuckDB 1 is imported, the program has other threads, the buffers came from another library, and all batches have one length. A lone batch counts as full if its length is a multiple of 100 or of 128.

**What we got wrong.** We had taken this to be out of reach, because a reader does not show whose it is. Its buffers do show that they are not pyarrow's own.

**What is left.** A reader with an odd size of batch, such as 777, that is cut off inside its first batch is not noticed.

**Test.** `test_nor_does_one_that_another_thread_cuts_off_pass_for_whole`, in `tests/test_libraries.py`, which runs with the oldest DuckDB.

**Cost.** In a notebook, a sound reader of DuckDB 1 with a round number of rows is refused, and the relation must be passed instead.
