# 690 bytes of SQL took a gateway past 4 GiB while they were planned

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `short_statement_kills_gateway`: nested `coalesce`, `BETWEEN` or a pushed-down condition around a
scalar subquery. Planning went on after the client had hung up.

**Cause.** The optimiser copies an expression with the subqueries and lists in it, but the guard counted a subquery as
one term and a list as none. Nothing stood behind the guard.

**Fix.** The guard now weighs every copy of a subquery and of a list (`guard/weight.rs`). Behind it, every rule of the
optimiser is watched at every operator (`guard/passes.rs`). Planning stops once one pass has seen 192 MiB of plan, once
it has taken 30 s of processor time, once its caller has gone, or if it is slow while the gateway is short of memory.
The steps before and after the optimiser cannot be interrupted. They are bounded by the guard, and [hold up no other
user](planning_blocks_everyone.md).

**Test.** `what_would_take_for_ever_to_plan_is_refused` has the new shapes, and the tests in `guard/passes.rs` show the
bound without the guard.

**Cost.** New limits: 64 MiB for what one operator computes when it is written out, and the two above. Each rule walks
an operator's expressions once more.

**Independent check.** The script passes. Of 28 further shapes, eight took the build before this fix past 3 GiB in a
step before the optimiser, and the four of those that were tried did so after it too. That is [a bug of its
own](a_list_is_copied_into_every_clause.md), so the steps before the optimiser were not all bounded as is said
above. A long list that is pushed into 30 sides of a union, or through 50 joins, is stopped by the bound of 192 MiB.
