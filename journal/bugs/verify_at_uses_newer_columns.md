# `skyweave verify --at` could call a right answer wrong

**Found by** an independent tester of operations. Its script was `verify_at_uses_newer_columns`.

**How it showed.** A catalog was dropped, and made anew with other columns as its position. A match at the old version was then reported to have 482 missing pairs and 481 extra ones, though it was right.

**Cause.** `verify` took the names of the id and the position from the newest catalog of that name.

**Fix.** It now asks for the layout at its version, as `export` does (`Sky::layout_at`). A gateway does not tell the layout of a dropped catalog, so that case is refused, with a remedy that works: export the old version to a file, and verify that.
The script also wants a dropped catalog to be verified directly. That was refused before and still is, so the script still fails, though no verdict is false any more.

**Test.** `an_old_version_is_never_judged_by_the_columns_of_a_newer_catalog`, in `crates/cli/tests/commands/verify.rs`.

**Cost.** None.
