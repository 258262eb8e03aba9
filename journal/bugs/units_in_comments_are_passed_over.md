# Units in comments were passed over

**Found by** an independent tester of the clients.

**How it showed.** Under `#,deg,deg,mas`, an error of 50 mas was taken for 50″. Positions under `# units: rad, rad` or `# ra [rad], dec [rad]` were taken for degrees.

**Cause.** A comment counted only if it was a bare list with hours, radians or arcsec/yr in it.

**Fix.** `formats/src/csv/noted_units.rs` also heeds a list that has a label, or a unit that may be an error's, and a unit that follows a column's name.
For a position that last form only casts a doubt, which `unit` settles, because "errors of ra (mas)" must convert nothing.
The first try made a unit of every word in a list. The id `007` under `#units` then became 7, and an RA under `J2000` was refused.

**Tests.** `test_the_unit_of_an_error_in_a_comment_is_not_passed_over` and the two after it, in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**Cost.** A table in degrees whose comment says "RA in hours" of another column needs `unit="deg"`. Other prose is still not understood.
