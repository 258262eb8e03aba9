# The direct route stored a row without an epoch

**Found by** an independent tester of writes.

**How it showed.** After another sender had declared a catalog's epochs, a visit with a null epoch was refused when relayed, but stored when it went straight to the nodes. Our test showed that a gateway which was behind stored it too.

**Cause.** The rows were checked by the columns that their sender or gateway knew, and nothing asked whether epochs had been declared since.

**Fix.** A commit with such a row that was cut before the declaration is sent back, by whichever route it came. A gateway gives no route for a chart with outdated columns. A node checks epochs, motions and errors as a gateway does.

**Test.** `test_a_row_without_an_epoch_is_refused_once_epochs_are_declared`, in `tests/cluster/test_admission.py`.

**Cost.** A node makes one more pass over those columns of a direct visit. A load in parts that began before it was [mended later](load_is_not_checked_for_null_epochs.md).

**Independent check.** A developer who did not write the fix sent small and large visits with NaN for their epochs, just after another gateway had declared those. All ten were refused.

**Independent check.** A tester sent a null epoch, a NaN and no epoch column from a sender that had the direct route before epochs were declared, and each was refused. A part that was acknowledged before the declaration stood, as the journal says it does.
