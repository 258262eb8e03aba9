# A slash between remarks hides their units

**This is open.** **Found by** an independent tester of the fixes to files. It is a regression from one of them.

**How it shows.** A CSV's remark with a slash between its parts, such as `# RA in hours / Dec in degrees`, is ignored. Set `unit`, or write a comma.

**Cause.** `with_plain_rates`, in `formats/src/csv/noted_units.rs`, joins every ` / ` and ` per ` to its neighbours, and not only those of a rate. Commit `5727d02d` ignored such remarks too.

**Test.** [`slash_between_remarks_hides_their_units.py`](../tests/known_issues/slash_between_remarks_hides_their_units.py), which is expected to fail.
