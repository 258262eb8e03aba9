# A small field got probabilities that were far too high

**Found by** an independent tester who tried the manual's warnings.

**How it showed.** In a field of 3 arcminutes, three in ten of the pairs that were given over 0.9 were false.

**Cause.** The right rows were divided by the area of a whole pixel of 14 arcminutes, however little of it they covered.

**Fix.** The parts of a pixel that are far too empty to be chance are left out. See
[0532](../0532-the-density-of-a-small-field.md).

**Test.** `test_a_field_that_fills_no_pixel_gets_about_the_probabilities_of_its_true_density`. The older tests of the
formula have the new density, written again in NumPy.

**Cost.** The keys of a pixel's right rows are now gone through, where they were only counted, and those in other cells
are fetched. This was not timed. The probabilities in earlier batches' receipts change where their pixels were partly
covered.

**Independent check.** A tester found that a compact cluster lent its density to the lone stars of a sparse field around
it, and so did a star's own scattered detections. A quarter of the true pairs fell under 0.5. A row that has no
neighbours on the sky now keeps the density of its whole pixel, which
`test_clumps_do_not_make_the_lone_stars_of_a_sparse_field_doubtful` pins.
