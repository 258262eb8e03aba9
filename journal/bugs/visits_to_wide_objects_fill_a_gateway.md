# Visits to wide objects fill a gateway

**Found by** an independent tester.

**How it showed.** Seven narrow visits at once can take a gateway past its 4 GiB, if the objects that they join have over a thousand columns.

**Cause.** Each group may hold 512 MB of pairs with every column of their objects, and copies them (`gateway/src/write/candidates.rs`). No stock is charged for those, and admission goes by the bytes that were sent.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/visits_to_wide_objects_fill_a_gateway.py` is expected to fail.
