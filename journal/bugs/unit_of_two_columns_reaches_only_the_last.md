# A remark that gave two columns one unit reached only the last

**Found by** an independent tester of the fixes to answers.

**How it showed.** Under `# pmra and pmdec in arcsec/yr`, or `# ra_err, dec_err in mas`, the first column was taken to be in the usual unit. Commit `5727d02d` ignored the remark for both.

**Cause.** The reader looked only at the word after a column's name, and guessed that a unit anywhere else was about something else.

**Fix.** That guess is gone (`formats/src/csv/noted_units.rs`). A unit is given to the errors or motions that stand right before it, and a list of units to as many names.
If another unit merely comes later in the clause, as in `# err, plx [mas]` or `# errors in mas`, the column has two readings. It is then refused as an error or a motion until it is named with its unit.
Rates are respelt first, so `arcsec / yr` and `arcsec yr-1` no longer need to be passed over.

**Tests.** Those of [`test_remarks.py`](../../tests/files/test_remarks.py) fail without the fix, except the two that say what must be left alone.

**Cost.** A file whose remark is about something else after all needs `error="err:arcsec"`. A match that does not use the column is spared.
