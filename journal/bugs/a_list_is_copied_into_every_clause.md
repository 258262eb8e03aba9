# A long list that a statement named many times took a gateway past 4 GiB

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the bounds on planning](short_statement_kills_gateway.md) sent `SELECT
id IN (100,000 constants) AS y ... HAVING y OR y OR ...`, of 200 kB. Planning passed 3 GiB in seconds, and was still
growing when it was stopped. So did `QUALIFY`, `GROUP BY 1, 1, ...`, `ORDER BY 1, 1, ...`, `DISTINCT ON` and a named
window. It has no script.

**Cause.** DataFusion makes these copies while it turns the syntax into the first plan. The guard weighed only that
plan, and the bound behind the guard watches only the optimiser.

**Fix.** The copies are counted from the syntax (`guard/copies.rs`). In a server, planning is also charged to its user's
share of the memory for plans, so that many large statements are not planned at once, and it can stop between each of
its early steps.

**Test.** `a_long_list_is_not_copied_into_every_clause_that_names_it`.

**Cost.** A statement may have 530,000 terms with its copies. Several statements of hundreds of kilobytes at once may be
refused as `overloaded`.

**Independent check.** Sixteen more ways to have a long list or name copied were tried. `GROUP BY +1, +1, ...` got
past the count, for DataFusion drops the sign, and planning was stopped by hand at 1.5 GiB. That is now counted too,
which `the_number_of_an_item_counts_for_a_copy_however_it_is_written` pins. The rest were refused within 250 MiB. A list
of 20,000 ids of ten digits is answered when it is in a `WITH` that is used four times, or at the head of a chain of 10.
At the head of a chain of 28 it is refused.

**Without the fix.** With the limit on terms taken out, the first test was seen to fail at its first statement. The copies
were made, the process reached 240 MiB, and only then did the guard on the plan refuse it. The test tells the two
refusals apart by their remedies, and does not measure memory.
