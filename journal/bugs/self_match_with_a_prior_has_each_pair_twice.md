# A self-match with a prior had each pair twice

**Found by** an independent tester of matches.

**How it showed.** Adding `prior=` to a self-match doubled its rows and its count.

**Cause.** Each way round has its own `p_match`, so the engine gave both on purpose. No document said so.

**Fix.** Each pair comes once, as promised, with the probabilities of its left row. That row still weighs all its
candidates. We take this to be right because a prior should add columns and not rows, and because nothing is lost:
`keep="left"` is already the way to ask for both ways round.

**Test.** `test_in_a_self_match_each_row_weighs_all_the_others_and_each_pair_comes_once`, which checks both ways round
with `keep="left"` as strictly as its forerunner did. The reference matcher follows the same rule.

**Cost.** A program that wants both ways round must pass `keep="left"`.

**Independent check.** A catalog of four batches whose ids repeat was matched with itself, with no condition, with one on a side and with one on pairs. Each time it had as many pairs with a prior as without.
