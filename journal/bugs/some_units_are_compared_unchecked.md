# Some declared units are compared without a check

**This is open.** It gives wrong answers, and release 0.5 has it too.

**Found by** an independent check of the rule that a declared unit is converted or refused.

**How it shows.** `a > d` is refused if one is in AU and the other in parsecs, but `a * a > d * d`, `power` and `log10` compare the bare numbers, in SQL, ADQL and `where`.
So do columns in units that the code does not know to be alike: `MJup` and `Msun`, `RJup`, `M_jupiter`, `[solMass]`, `pc/Myr` and `km/s`, or `eV` and `erg`.
In the other direction, a conversion that is only rough, such as `mj * 0.001 < ms`, is now refused.

**What a fix needs.** The list of known units keeps growing by cases. One rule would refuse a comparison of any two different declared units that are not known to agree, and carry units through powers. That has not been tried.

**Its test** is [`some_units_are_compared_unchecked.py`](../../tests/known_issues/some_units_are_compared_unchecked.py), which is expected to fail.
