# A camera's batch from Python

## The problem

The benchmark's senders are written in Rust, and a pipeline's are in Python. We sent batches of 60 rows and 110 columns from Python, 189 at a time, each with four tables and objects. These are milliseconds of processor time for a batch in 0.5, on a crowded machine.

| | the whole process | the calling thread |
|---|--:|--:|
| `submit` of a pyarrow table, to a served store | 3.2 | 2.1 |
| `ingest` of the same, one at a time | 4.2 | 3.0 |
| **`submit` of a pandas table** | **18.5** | **15.8** |
| `submit` to an embedded store | 5.3 | 1.9 |
| `ingest` to an embedded store | 12.0 | 3.8 |

The calling thread holds Python's lock for most of its time, so a process could send 65 pandas tables a second. That was the worst gap.

## What we changed

1. **A small pandas table is converted a type at a time.** pyarrow makes a `Series` of each column, and describes each in JSON, at 130 µs a column. We take all the columns of one of NumPy's types at once, and leave the others to pyarrow. That copies them, so a table of over 10,000 rows goes the old way, as does one with `attrs`, which may speak of units.
2. **Columns of the usual types get no closer look.** Three loops in Python each visited every column, to look for NULs in nested names, addresses of objects and categories of extensions. They were 45% of the calling thread's time under a profiler.
3. **The position's columns are guessed once.** Each batch guessed them four to six times, and lowered the case of every name each time, for 310 µs in all. A thread now keeps its last answer.
4. **Numbers without nulls are copied directly** when `submit` takes its own copy. That fell from 210 µs to 140.

With the first two, a pandas table took 6.8 ms in the calling thread against 14.3, in runs that followed each other. The last two were not timed from Python by themselves.

With all four, a quick build was timed twice by turns with the release of 0.5, which is better optimised. These are milliseconds for each `submit`.

| | the calling thread: before | after | the whole process: before | after |
|---|---|---|---|---|
| a pandas table, to a served store | 12.0, 16.2 | 3.5, 5.6 | 13.8, 19.0 | 5.0, 7.2 |
| a pyarrow table, to a served store | 2.2, 2.3 | 1.1, 1.5 | 3.3, 3.4 | 2.1, 2.6 |
| a pyarrow table, to an embedded store | 1.9, 2.2 | 1.5, 1.5 | 5.1, 6.2 | 4.4, 4.5 |

So one Python process still cannot send a whole camera's 1,200 batches a second.

## What is left

About half a millisecond is Arrow's C interface, which describes each column twice, once in the schema and once in the batch.

An embedded store reads the head of its ledger twice for each batch, to see what other processes have done. That is 0.34 ms of 4.5. Batches that come together could share one reading, but every reading also checks the ledger's file for damage, and we left that alone.
