# Checking a question about a very wide table kept a gateway from everybody else

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the compiling of conditions](compiling_a_condition_cuts_a_node_off.md) asked for `id > 0` in a catalog of 9,900 columns, which took 12 s.
One match with 120 such terms had not been checked after nine minutes. While one reader had eight searches of that kind under way, nobody else could even connect, and they went on after their timeouts.
A batch whose 8,000 columns all spelled "ra", with underscores in different places, kept a thread for visits busy for over six minutes. This has no script.

**Cause.** Columns were looked up by name one at a time, and each look-up passed all of them. Arrow's `index_of` even writes every name into its error, which was then thrown away. Each of a query's
names for columns, however often it was repeated, was also compared with all the columns chosen so far. And each likely RA was tried against every column. All this ran on the threads that serve connections.

**Fix.** Many names are now looked up in a map (`columns_by_name`, in `batch/heading.rs`). A query may name 32,768 columns, of which repeats are dropped, and may come with two tables. Only the 16 likeliest RAs are tried.

**Tests.** `test_a_catalog_of_ten_thousand_columns_can_be_searched` and `test_thousands_of_spellings_of_ra_are_soon_refused`, in `tests/sharing/test_slow_questions.py`. Without the fix, the second did not end.
The first was not run without it, but it has ten terms like the one above.

**Cost.** Those three limits.

**Independent check.** Two thousand spellings of 1 KiB each still cost 8 s, and ten such messages delayed another user's visit by 22 s. Each name was stripped of its underscores anew for every comparison.
That is now done once for each search (`Name`, in `batch/names.rs`), and the second test has those names too.

The same check then saw one such message cost 0.12 s. With ten of them, on a very busy machine, the visit took 4 s. Thousands of spellings of the declination or the id cost under half a second.
