# A load that began before epochs were declared was not checked for null epochs

**Found by** a developer, by reading the code.

**How it showed.** A later part with a null epoch was stored in a catalog that refuses such a row in any other batch.

**Cause.** A part is cut with its load's columns, which did not have the declaration.

**Fix.** `layout_to_fit` gives a load its catalog's declaration, both where a part is admitted and where it is fitted. Parts that were acknowledged before the declaration stand, as earlier batches do.

**Test.** `test_a_load_that_began_before_epochs_were_declared_is_checked_from_then_on`, in [`test_admission.py`](../../tests/cluster/test_admission.py).

**Cost.** None.
