# A GROUP BY ALL was refused for the constant keys of another GROUP BY

**Found by** the developer of [an earlier fix](three_sql_forms_refused.md), who left it as that fix's cost.

**How it showed.** A `GROUP BY ALL` whose only key is a subquery of the row was refused, if the statement also had something like `SELECT 7, count(*) FROM b GROUP BY 1`.

**Cause.** Only the syntax shows the `ALL`, and only the plan shows whether a subquery uses the row. So every grouping in such a statement's plan was held to the rule.

**Fix.** A copy of the statement gets a mark in the `WHERE` of each doubtful `SELECT`, and only the marked groupings of its plan are checked (`guard/groups.rs`). The plan that runs has no marks.

**Test.** The last two statements under "A subquery that uses the row is a key" in `tests/test_forms.sql`, which failed first.

**Cost.** The first step of planning is done twice for such a statement.

**Independent check.** A subquery of the row as the only key beside a `GROUP BY 1` of a constant is now answered, and seven groupings of all by constants are still refused.
