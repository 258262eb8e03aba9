# Some CSV files whose header starts with `#` lose their first row

**Found by** an independent tester of the clients.

**This is open, and no fix is possible.** It is what remains of [a bug that was fixed](bug-commented_header_loses_a_row.md).

**How it shows.** In `commented_header_looks_like_a_comment`, the file `# name`, `vega`, `sirius` is one row of a column called `vega`. The same goes for a file with no number in its first row, if its header has spaces or signs in it.

**Why.** Such a file has the very bytes of a sound one that starts with a comment. It has no positions, so it can only be a table of a statement, where its columns then have the wrong names.

**What to do meanwhile.** Take the `#` out.
