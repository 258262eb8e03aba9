# Two lone quotes swallow rows if a rule lies between them

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-lone_quotes_swallow_rows.md), and the release has it too.

**How it shows.** If two cells of a text table each hold a lone quote, and a rule of dashes lies between them, the rows between them become part of one cell.

**Cause.** We infer that the check of lone quotes in `crates/formats/src/csv` excuses blank lines and comments, but that a rule is no whole row, and so ends the doubt.

**Test.** [`rule_between_lone_quotes_hides_rows.py`](../tests/known_issues/rule_between_lone_quotes_hides_rows.py), which is expected to fail.
