# Batches with `associate` filled every gateway with columns

**Found by** a review of the design.

**How it showed.** After 600 one-row batches that each added a column, a restarted gateway held 1.5 GiB.

**Cause.** The limit on all catalogs' columns was asked only for one kind of entry.

**Fix.** It is asked for every commit that an entry has.

**Test.** `test_batches_with_objects_are_refused_before_their_new_columns_fill_the_gateway`, in `tests/sharing/test_budget.py`.

**Cost.** None. A catalog that has already passed the limit stays until it is dropped and expires.

**Independent check.** An independent tester sent 640 such batches, sixteen at a time, and one of them with `replaces`. After 126 had been stored the rest were refused for the limit, and the gateway held 310 MiB. A batch with no new column was still stored.
