# First visit after a seed passes the quota

**Found by** an independent tester.

**How it showed.** The first visit to a seeded private catalog is stored though it takes the space up to 4 MiB over its quota.

**Cause.** A catalog is taken for new only if nothing gives its name an owner, and the seed does (`ledger/src/commits.rs`).

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/first_visit_after_a_seed_passes_the_quota.py` is expected to fail.
