# The console's list of visits did not follow shares

**Found by** an independent tester of the console.

**How it showed.** A table was still listed a minute after its unshare, and a newly shared one was missing.

**Cause.** The page asks for the visits again only when their revision changes, and that counted only batches.

**Fix.** The revision is a hash that takes in the visits which this caller may see (`web/src/console/watching.rs`).

**Test.** `test_tonight_follows_what_is_shared`, in `tests/web/console/test_privacy.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** An independent tester took one table from a reader and gave another at the same moment, shared one with everyone and took it back, and made a shared table anew after dropping it. Chromium's list followed each within about two seconds. The name and key of a table that was on show left the page with its unshare.
