# Some declared units are compared without a check

**This is fixed.** It gave wrong answers, and release 0.5 has it too.

**Found by** an independent check of the rule that a declared unit is converted or refused.

**How it showed.** `a > d` is refused if one is in AU and the other in parsecs, but `a * a > d * d`, `power` and `log10` compare the bare numbers, in SQL, ADQL and `where`.
So do columns in units that the code does not know to be alike: `MJup` and `Msun`, `RJup`, `M_jupiter`, `[solMass]`, `pc/Myr` and `km/s`, or `eV` and `erg`.
In the other direction, a conversion that is only rough, such as `mj * 0.001 < ms`, is now refused.

**The fix.** Every operation gives its result a unit, and two that are not known to be convertible are refused. See [the decision](../0900-marks-and-units-pass-by-default.md).

**Its tests** are at the end of [`test_units_of_radii.py`](../../tests/test_units_of_radii.py).
