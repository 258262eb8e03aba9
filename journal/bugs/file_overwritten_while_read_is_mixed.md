# A file that was overwritten while it was read gave a mix of old and new rows

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `file_overwritten_while_read_is_mixed.py` committed both as one batch.

**Cause.** A file was checked for changes only as it was opened.

**Fix.** It is checked after every batch has been decoded, and at its end. The check now includes the time of the last
change, which `cp -p` cannot set back.

**Test.** The two tests in `formats/tests/tables/changes.rs`.

**Cost.** One `stat` for each batch. A file that is renamed, linked, deleted or given other permissions while it is open
is refused too.

**Independent check.** Its script passed ten runs of ten, and in each the ingest was stopped in mid-file and then
refused. The fix was read, and nothing was found.
