# Matching by sigma in a dense field

A reviewer suspected that `find="nearest"` with `sigma` is very slow in a crowd. With 80,000 rows on each side in a square of 300", it took 1.3 s of processor time if all errors were 0.5".
With log-normal errors it took 11 s, for 5.3 million pairs within 3 sigma. `find="all"` takes as long. These are single runs of a development build, on a busy machine.

**A wrong guess.** `Comparison::pairs` throws away work when two classes run out of room. We sized each stretch of rows from the pairs so far, so that this would be rare. That gave 10.2 s, which is within the noise, and we took it out again.

**What helps.** A class spans a factor of four in error, so most candidates fail. Each that was over 2" apart had both errors projected onto the plane between the rows first.
A bound on the greatest variance passes over them with a few products. In a trial, that took the 11 s to 4.4 and 4.7 s, and the 1.3 s to 0.7 and 0.8 s.

A nearest match still lists every pair within the limit, so in a pile its time grows with the square of the rows. To narrow each row's search as it finds neighbours would end that, and was not tried.

On a release build without this change, `python -m bench.astrometry speed` gave 1.68 times the plain join for whole catalogs at an epoch, and 1.35 for a visit. Its `night` gave a p99 of 105 ms with an epoch and 73 ms without, at a load of 200.
