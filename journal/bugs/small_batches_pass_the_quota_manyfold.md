# Small batches of unlike widths passed a quota many times over

**Found by** an independent tester of the fixes to writes.

**How it showed.** Submitted together, wide batches that did not fit were stored, and narrow ones that did were denied. A space of 5 MB took 12 to 25.

**Cause.** [Our own fix](associate_passes_the_quota.md) shared a group's bytes out by rows.

**Fix.** In a private space, batches share a group only if their rows are equally wide to within a tenth. So a batch's charge can still be off by that much.

**Test.** `test_small_batches_of_unlike_widths_are_each_charged_their_own_bytes`, in `tests/cluster/test_admission.py`.

**Cost.** A private catalog whose rows vary in width gets more and smaller groups.
