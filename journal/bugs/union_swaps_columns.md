# The columns of a union's side were matched by name, and so exchanged

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `union_swaps_columns.py` showed it. It took a side with `DISTINCT`, `LIMIT` or a set operation, which
had the first side's names in another order.

**Cause.** DataFusion gives the union's names only to a side that ends in a projection. Its later rules find every
side's columns by those names.

**Fix.** Every side is given the union's names, by place, when its types are settled (`sql/src/exact/types.rs`).

**Test.** The statements under "The sides of a union are matched by place" in `tests/test_forms.sql`.

**Cost.** None.

**Independent check.** Its script passes. 2,000 random nested unions showed [one more wrong
answer](further_differences_in_unions.md), which had another cause.
