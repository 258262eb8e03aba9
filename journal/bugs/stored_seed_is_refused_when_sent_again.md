# A stored seed was refused when it was sent again

**Found by** an independent tester.

**How it showed.** Once a later seed had kept a column called `id`, the first seed's call was `InvalidInput`, which says that nothing was stored.

**Cause.** The check that a guessed id is not one of the objects' own columns came before the key was looked up.

**Fix.** The key is looked up first, and a batch that has it is not judged again.

**Test.** `test_a_stored_seed_gets_its_receipt_whatever_columns_later_seeds_have_brought` failed on release 0.6.

**Cost.** None.
