# A comment's units slid onto the declination

**Found by** an independent tester of the clients. It was a regression from heeding units in comments.

**How it showed.** Above `name,ra,dec,size,vel`, the comment `# (deg) (deg) (arcmin) (km s-1)` gave `dec` the unit `arcmin`, so 30 was stored as 0.5. So did a plain list of the units that occur.

**Cause.** A list was handed out if it had as many words as there are columns.

**Fix.** It must also have no half of a unit, give no unit to an id, and give the position units that fit one (`csv/listed_units.rs`). The units under a commented header pass the same check. Any other list only casts a doubt on errors, and on an RA if it has hours. With radians or a rare unit of motion it is still refused.

Our first version dropped the units under a commented header without a doubt, even a sound line with `keV cm-2` in it. A second tester found hours stored as degrees there. Such a line now holds if it fits the position, and otherwise casts its doubts.

**Test.** `test_a_list_of_units_is_not_handed_out_for_its_length_alone` in [`test_remarks.py`](../../tests/files/test_remarks.py).

**Cost.** None is known.

**Independent check.** Both reported comments now leave dec at 30, but the fix drops a sound line of units under a commented header that has `keV cm-2`, so hours and radians were stored as degrees. That has been mended since.
