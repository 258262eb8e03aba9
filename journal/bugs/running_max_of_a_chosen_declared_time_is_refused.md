# A running maximum of a chosen declared time was refused

**Found by** an independent tester of the clients. It was a regression from [sorting declared times as times](../0660-declared-times-stay-text.md).

**How it showed.** `max(x) OVER (ORDER BY x)` failed with a dump of the plan, if `x` was a `CASE` over a VOTable's text of times.
Tracing it showed a wrong answer too: `max(t) OVER (PARTITION BY f)` put 0.0 and -0.0 in different partitions.

**Cause.** The greatest of such times has an alias, which carries its label. DataFusion's way to take aliases off leaves those that have labels, so `exact/keys.rs` did not see the window inside, and left its keys unprepared.

**Fix.** It now looks through that alias.

**Test.** The statements with `max(t) OVER` in `test_declared_times_keep_any_year_and_every_digit`, in `tests/web/test_uploaded_times.py`. Those with a `CASE` and with zeros failed first.

**Cost.** None.

**Independent check.** A running max over a CASE of a VOTable's times was right, and 0.0 and -0.0 are now one partition.
