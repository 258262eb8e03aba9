# Some units in names are still ignored

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `pmdec_as_yr`, `pmdec_deg`, `err (°)` and `errRad` got the usual unit.

**The cause.** A short list of spellings was looked for, and that for motions lacked most angles.

**The fix.** Any word or symbol for an angle in the name casts a doubt. A `rad` that is joined to another word counts only beside one for an error or a radius, because `petroRad` is a radius in arcseconds.

**Its test** is `test_any_unit_in_the_name_of_an_error_casts_a_doubt`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** None was seen.
