# An integer inside a struct could not become a float

**Found by** an independent tester of the night's features.

**How it showed.** If the first alert's `magpsf` was 18, a later 18.5 was refused even with `evolve=True`. So was 18
after 18.5.

**Cause.** The rule for long integers and floats was written apart from the other rules of widening, and only for whole
columns.

**Fix.** It is now one of those rules, and so holds at any depth. Large integers inside structs and lists are noted as
batches arrive. A further bit says that this was done, so a column that an earlier build stored is assumed to have some.

**Test.** `test_inner_integers_become_floats_unless_that_would_round_one` and
`test_a_whole_magnitude_joins_floats_beside_a_long_id`.

**Cost.** Each batch's inner 64-bit integers are gone through once. The ledger's note is for a whole column, so a field
that has held integers cannot become floats if another field of its struct has held one beyond 2^53. The other way round
is judged field by field.

**Independent check.** An independent tester tried items of a list, and a field of a structure in a list in a structure. They became floats with the right values, as did 2^53 itself. A larger integer was refused the change whether it came first, second or after the floats, and in a list of lists too.
