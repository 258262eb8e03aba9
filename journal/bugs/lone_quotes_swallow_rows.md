# Two lone quotes swallowed the rows between them

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** Catalogs write `"` for arcseconds. With `;`, `|` or spaces between the fields, five rows became three. So they did with commas, which the first report had not tried.

**The cause.** A quoted value of several lines was doubted only between tabs.

**The fix.** A record of several lines is refused if each line would be a whole row, were its quotes ordinary characters. With commas, one of the quotes must also stand alone in its field, because quoting is the rule there. ECSV is never doubted so. Refusing every value that holds a line break and a delimiter, as for tabs, would have refused ordinary remarks.

**Its test** is `test_two_lone_quotes_do_not_swallow_the_rows_between_them` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** A real value of several lines is refused if each line happens to have a field for every column.

**Independent check.** A tester put blank lines, comments, CRLF and 300,000 rows between two lone quotes, and those files were refused. With a rule of dashes between the quotes, four rows were still stored as two. That has [its own entry](rule_between_lone_quotes_hides_rows.md).
