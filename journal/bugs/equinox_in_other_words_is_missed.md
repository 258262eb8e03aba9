# An equinox in other words is missed

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `EQUINOX = 1.950000000E+03`, `Equinox: JNow` and `precessed to 2027.0` were matched as ICRS.

**The cause.** The word passed unless a whole year or "date" followed it.

**The fix.** An equinox that is given in any words casts a doubt, unless its line says J2000. Numbers with exponents are read as numbers.

**Its test** is `test_positions_that_a_remark_may_be_about_need_an_option`, in [`test_remarks.py`](../../tests/files/test_remarks.py).

**The cost.** None of the real files is newly refused.
