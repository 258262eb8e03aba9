# A pattern leaves out the files behind a broken link to a folder

**This bug is open.** Its script is `tests/known_issues/pattern_passes_over_a_broken_link.py`. Commit 5aa71dc has it too.

**How it shows.** `survey/night2` is a link to a disk that is not mounted. An ingest of `survey/*/*.csv`, `survey/**/*.csv` or even `survey/night[12]/a.csv` stores the first night alone, without a word.
[The documents](../docs/files.md#folders-patterns-and-s3) list all that is skipped, and this is not among it. The folder `survey` is rightly refused, and so is `survey/*`.

**Cause.** Nothing says whether a broken link led to a folder or to a file. `Walk::entry`, in `crates/formats/src/files.rs`, refuses one only if the whole pattern matches it. A shell passes over it too.

**What was tried.** [A link that may not be followed](bug-pattern_passes_over_a_forbidden_link.md) is now refused. For a broken one no fix was tried, for lack of time.
It should be refused whenever the pattern could go on into it. With `**` that would also refuse a broken `gone.fits` beside the CSV files,
which `test_a_broken_link_is_refused_only_if_it_is_asked_for` allows, so a name that ends like a table's could still be taken for a file.

**What to do meanwhile.** Name the folder and not a pattern, or look for such links first with `find survey -xtype l`.
