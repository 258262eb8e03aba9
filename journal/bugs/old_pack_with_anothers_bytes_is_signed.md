# An old pack that had another's bytes was signed as sound

**Found by** a developer, who tried what [an earlier fix](a_pack_with_anothers_bytes_passes.md) had left.

**How it showed.** In a real store of 5aa71dc, each pack in turn was copied over each other one before the upgrade. A catalog of 3,700 rows then gave 1,104, 3,200 or 4,137, and `health --check` passed.

**Cause.** That commit did not sign its packs, and the first sweep signed whatever it found under each name.

**Fix.** An embedded store first counts the rows of each segment in an unsigned pack. If any count is not the ledger's, the pack goes to `segments/unclaimed`. Queries and `health` then report the missing segments, and the right file can be put back.

**Test.** `test_an_old_pack_that_has_anothers_bytes_gives_no_rows_and_is_not_signed`, in `tests/embedded/test_evidence.py`.

**Cost.** The first opening reads one column of each old segment once more.

**What remained.** A pack passed if every one of its segments had the right number of rows, and a cluster's nodes made no such check.
[A later change](../0742-proving-unsigned-packs.md) compares fingerprints and copies. `tests/cluster/test_unsigned_packs.py` tests it.
