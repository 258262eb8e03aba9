# Hours in capitals, or as a quotient, are missed

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** `# RA HR, DEC DEG` and `# RA/15` were read as degrees.

**The cause.** `HR` in capitals was taken for the catalogue of bright stars, and the second has no word for hours.

**The fix.** Both cast a doubt if they come straight after the word RA.

**Its test** is `test_positions_that_a_remark_may_be_about_need_an_option`, in [`test_remarks.py`](../../tests/files/test_remarks.py).

**The cost.** None was seen.
