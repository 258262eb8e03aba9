# A remark that gives two columns one unit reaches only the last

**This is open.** **Found by** an independent tester of the fixes to answers.

**How it shows.** Under a CSV's remark such as `# pmra and pmdec in arcsec/yr`, only the last column gets the unit. Give each its own, as in `# pmra [arcsec/yr], pmdec [arcsec/yr]`.

**Cause.** `words_after`, in `formats/src/csv/noted_units.rs`, does not look past `and` or another column's name. Commit `5727d02d` ignored the remark for both columns.

**Test.** [`unit_of_two_columns_reaches_only_the_last.py`](../tests/known_issues/unit_of_two_columns_reaches_only_the_last.py), which is expected to fail.
