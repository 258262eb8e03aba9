# A mutual match with one vague row never ended

**Found by** an independent tester of matches.

**How it showed.** 100,000 stars and one source with an error of 0.3 degrees gave no answer in 30 s.

**Cause.** Every star chose that source, whose rivals were then searched again for each star.

**Fix.** The rivals of each chosen row are searched once in a piece. The same match now takes 0.08 s of processor time.

**Test.** `test_a_vague_row_that_every_star_chooses_has_its_rivals_searched_once`.

**Cost.** A mutual match sorts the partners of each piece.

**Independent check.** An independent tester matched 300,000 stars with 20 vague sources: by sigma, at a wide radius with `at_epoch`, and with a condition on both sides. Each gave the pairs that brute force did. Together with that reference, each took 4 to 13 s on a busy machine.
