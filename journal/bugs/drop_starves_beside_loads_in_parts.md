# A drop never succeeded while loads kept beginning

**Found by** an independent tester of the fixes to writes.

**How it showed.** A distant client's drop ran out its timeout beside sixteen senders of loads in parts.

**Cause.** [Our first fix](grants_outlive_a_drop_beside_a_load.md) voided a drop if any load had begun since it was asked for, and each fresh attempt met another.

**Fix.** The drop takes effect as it used to. It gives up a newer load only if that has the table's grants.

**Test.** `a_late_retraction_or_drop_spares_the_batches_and_loads_that_came_after_it`, in `crates/ledger/tests/state.rs`. We had wrongly changed that test to suit the first fix, and it is now as it was.

**Cost.** None.
