# A part got the receipt of another load

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A part committed and its answer was lost. Its load was retracted, and other rows were loaded under the key. The part's call then returned the receipt of that whole load.

**Cause.** The receipt was made from whatever had the key by then.

**Fix.** It is made from the catalog and the load that the part's own version went to. If that load has ended, the receipt has the part's version and rows, and awaits all the parts.

**Test.** `test_a_part_does_not_get_the_receipt_of_a_later_load`, in `tests/cluster/test_lost_answers.py`.

**Cost.** None.

**Independent check.** A tester lost a part's answer while its key was used again for a whole batch, for a load of three parts, and in a new catalog after its own load had finished. Each receipt was that of the part's own load.
