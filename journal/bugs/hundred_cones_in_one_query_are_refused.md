# A hundred cones in one query were refused

**Found by** an independent tester.

**How it showed.** A flat list of cones joined by `OR` was said to be nested too deeply.

**Cause.** The parser nests each term inside the next, and each counted as a level.

**Fix.** A chain of over 32 terms is made a balanced tree, in the same order (`sql/src/guard/chains.rs`). The limit on depth stays, because planning recurses.

**Test.** The chain of 150 terms in `test_the_forms_of_a_statement_compare_in_the_same_way`, in `tests/test_same_numbers.py`.

**Cost.** None.
