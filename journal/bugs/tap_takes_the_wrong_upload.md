# TAP read the wrong file when two parts had like names

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `tap_takes_the_wrong_upload.py` showed it. Parts called `t` and `T`, two called `t`, or a job's
second table in a part named like its first, gave one file to both tables.

**Cause.** The first part whose name fitted in any case was taken, and a job's newer part replaced the older one.

**Fix.** The part with the very same name comes first, and a name that fits different files is refused. So is a further
`UPLOAD` for a job that comes with a part whose name is taken (`web/src/parameters.rs`).

**Test.** `test_each_upload_is_read_from_its_own_part_or_refused` and
`test_a_jobs_second_table_does_not_replace_the_file_of_its_first` in `tests/web/test_tap.py`.

**Cost.** Those ambiguous requests are refused.

**Independent check.** Its script passes. Parts and tables that differ only in case, crossed over or in separate
`UPLOAD`s, were each read from their own file.
