# A name or a remark does not stop a limit on a separation

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `separation_arcsec(...) < 3 * err_mas` ran, and so did `3 * err` under a remark about mas.

**The cause.** Statements and conditions followed only declared units.

**The fix.** A unit that ends a name counts as declared. A column in doubt may not limit a separation until it is converted or vouched for. A remark marks every column of its table, so such a column may still meet anything else.

**Its test** is `test_a_name_or_a_remark_stops_a_limit_on_a_separation`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** Under such a remark, a limit that is in arcseconds needs `1 *`.
