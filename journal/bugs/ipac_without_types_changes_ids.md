# IPAC without types changed ids

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** `007` became 7, long ids became doubles, and numbers beside `<20` sorted as text.

**The cause.** That reader had a rule of its own, which took the first type that parses.

**The fix.** It uses the rule of CSV. The type still comes from the first 2 MiB, so later rows that it would change are refused.

**Its test** is `test_ipac_without_types_keeps_its_ids` in [`test_fixed_widths.py`](../../tests/files/test_fixed_widths.py).

**The cost.** None is known.

**Independent check.** The first fix made text of a month `05`, so that files clashed. Only labels keep their zeros now.
