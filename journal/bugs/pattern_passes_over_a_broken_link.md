# A pattern leaves out the files behind a broken link to a folder

**Found by** an independent check of another fix.

Commit 5aa71dc has it too.

**How it shows.** `survey/night2` is a link to a disk that is not mounted. An ingest of `survey/*/*.csv`, `survey/**/*.csv` or even `survey/night[12]/a.csv` stores the first night alone, without a word.
[The documents](../../docs/reference/files.md#folders-patterns-and-s3) list all that is skipped, and this is not among it. The folder `survey` is rightly refused, and so is `survey/*`.

**Cause.** Nothing says whether a broken link led to a folder or to a file. `Walk::entry`, in `crates/formats/src/files.rs`, refused one only if the whole pattern matched it. A shell passes over it too.

**Fix.** A broken link is refused whenever the pattern could go on into it. The one exception is a link that is named like a table of another format than the files that were found,
such as `gone.fits` under `**/*.csv`. One of the same format is refused, because Spark gives its folders names such as `night2.parquet`.

**Test.** `test_a_pattern_does_not_pass_over_a_broken_link_that_may_be_a_folder`, in `tests/files/test_folders.py`. All its five cases were seen to fail without the fix.

**Cost.** A pattern with `**` is now refused for any other broken link below it, even one that led to a plot. The message names the link.

**What remains.** A mount point with nothing mounted on it is an empty folder, and nothing tells it from any other. To refuse every empty folder would refuse a cloudy night's. It is [a limit](../../docs/reference/files.md#what-no-reader-can-notice).

**Independent check.** Broken links of six names were each tried under a folder and three patterns, and a link to itself under `**`. None that could have stood for rows was skipped, but for the names that [the reference](../../docs/reference/files.md) lists.
