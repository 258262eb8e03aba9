# A comment's list of units was ignored if it had `arcsec / yr`

**Found by** an independent tester of the clients.

**How it showed.** Under `#,deg,deg,arcsec / yr,arcsec / yr,yr`, the motions were taken for mas/yr. `arcsec.yr-1` and `milliarcsec` were passed over too.

**Cause.** A list of units had its own few spellings, apart from those of a remark.

**Fix.** Both now respell rates in one way, and share one list of the units that matter (`formats/src/csv/noted_units.rs`).

**Tests.** `test_a_remark_gives_its_unit_to_both_motions` and `test_a_listed_unit_that_is_spelt_out_is_not_passed_over`, in [`test_remarks.py`](../../tests/files/test_remarks.py), fail without the fix.

**Cost.** None.
