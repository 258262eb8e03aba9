# `r / 3600` cut an unsigned radius to four places

**Found by** an independent tester of the connectors.

**How it showed.** A radius of 1 arcsecond in a `uint64` or a whole decimal became 0.72, and pairs were lost.

**Cause.** The guard against dividing integers in an angle runs once types are settled, when these have become decimals.

**Fix.** It objects to a quotient of decimals too. Only whole ones are left by then, for the others are divided as doubles.

**Test.** `test_an_angle_is_not_cut_to_four_places_by_a_division`, in `tests/test_whole_values.py`. It fails on 5727d02d.

**Cost.** None.
