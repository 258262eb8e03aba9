# TOPCAT's escapes were read as characters

**Found by** an independent tester, in release 0.6.

**How it showed.** In a text table that STILTS wrote, `Barnard's Star` was read as `Barnard\'s Star`.

**Cause.** That format escapes with a backslash. astropy writes the same layout, and its backslashes are characters.

**Fix.** Nothing in the file says which it is. So between spaces, a quoted value with a backslash before a quote or another backslash is refused, and the message names formats that have no such doubt.

**Test.** `test_what_may_be_an_escape_of_topcats_is_refused_between_spaces` in `tests/files/test_text_values.py`, which fails on 0.6.

**Cost.** Such a file from astropy is refused too.

**Found on the way.** The first fix refused ECSV too, because its reader takes the header out of the layout that was asked. For the same reason, a tab in a value of ECSV divided it, and the file was refused. Both now ask a flag, and `test_a_tab_in_a_value_of_ecsv_does_not_divide_it` checks the second.
