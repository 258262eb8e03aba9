# 128 INTERSECTs of VALUES spun a core until the timeout

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `chain_of_values_never_ends`.

**Cause.** `VALUES` inside a set operation were not counted among a statement's 64 tables and `SELECT`s, so such a chain
could be far deeper than any other.

**Fix.** They are counted (`guard/size.rs`).

**Test.** `what_would_take_for_ever_to_plan_is_refused`.

**Cost.** Chains of 65 to 127 `VALUES` are now refused. One `VALUES` can hold all their rows.

**Independent check.** The script passes: both chains are refused at once. Nothing else was tried.
