# A program could crash as it ended, just after its ingest of a dataset had been refused

**Found by** an independent tester of the fixes.

**How it showed.** In the script `exit_after_a_refused_dataset_crashes`, 6 and 13 of 20 such programs died of SIGSEGV or SIGABRT. Commit 5aa71dc has it too. Nothing was lost.

**Cause.** The thread that feeds a stream still held it when it told the exit that it had finished. pyarrow was then still reading ahead, or ending that, while Python shut down.

**Fix.** The feeder alone holds the stream, stops as soon as it is not wanted, and lets go of the stream before it says that it has finished (`python/skyweave/_feeder.py`).

**Test.** `test_a_feeder_lets_go_of_its_stream_while_an_exit_still_waits_for_it`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** 90 programs ended just after an ingest or a match had refused a dataset of 20 files, its scanner or its reader, for a bad row or a wrong column. None crashed or hung.

**What is left is pyarrow's own.** A program can still abort or hang as it ends if it has read part of a `Scanner.from_batches` over an endless generator. Four of six such programs did so without importing Skyweave at all.
