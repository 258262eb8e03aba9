# Two runs at once stored the middle of a file twice

**Found by** an independent tester.

**How it showed.** One file had 60,000 rows and another had 40,000 from its middle. In turn the second was refused, but at once both were often stored.

**Cause.** A commit was void only if it shared the first, the last or the least row of a block with its rival.

**Fix.** From level 2 on, a commit also carries [a sketch of all its rows](../1150-a-sketch-of-each-file.md), and is void if an unseen batch has much in common with it.

**Test.** `a_batch_is_void_if_it_has_much_of_one_that_its_look_missed`, in `crates/ledger/tests/state.rs`.

**Cost.** See the design.
