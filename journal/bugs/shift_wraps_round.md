# `1 << 64` was 1

**Found by** an independent tester of the manual's warnings.

**How it showed.** Shifts lost bits silently, and their counts wrapped round, though other overflows are errors. `n >> 64` was `n`.

**Cause.** They were left to Arrow's wrapping kernels.

**Fix.** They are computed in 128 bits, and must fit their type (`shifted` in `query/src/whole.rs`). A negative count is an error.

**Test.** The two tests of shifts in `tests/test_whole_values.py`. They fail on 5727d02d.

**Cost.** A shift has two more casts. It was not timed.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
