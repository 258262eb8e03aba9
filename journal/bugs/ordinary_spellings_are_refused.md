# Ordinary spellings were refused

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** `Angle[mas]`, `milliarcsec/year`, the parts `05,01,09.4` and tabs among spaces were each refused with an untrue message.

**The cause.** Units were known only by their short names, parts had to be typed as numbers, and only a space divided fields.

**The fix.** The one parser of units knows the long names, parts may be text, and outside ECSV a tab is as good as a space. The units and the parts have their own cases in `test_each_file.py` and `test_other_positions.py`.

**Its test** is `test_tabs_may_stand_among_spaces` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** Between spaces, a value that has a tab in it now needs quotes.

**Independent check.** An independent tester tried 13 units of motion. Nine moved the star by the right amount, and `marcsec/a`, `microarcsec/year`, `arcsec/century` and `mas/day` were refused. Four more mixtures of tabs and spaces were read rightly, as were padded parts with a negative zero.
