# An idle server could not mend another process's entries

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** One such entry rotted. The server could neither mend it nor be backed up, though its checks had read that entry.

**Cause.** A check did not bring the server's own state up to date.

**Fix.** It does that first.

**Test.** `test_an_idle_server_mends_an_entry_that_another_process_wrote`, in `tests/embedded/test_evidence.py`. It was not run without the fix.

**Cost.** None.
