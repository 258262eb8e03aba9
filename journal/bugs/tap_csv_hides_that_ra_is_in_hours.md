# A CSV from TAP hides that an RA is in hours

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** The download had no comment, and was matched as degrees. The VOTables and FITS files of the HTTP port lost their doubts as well.

**The cause.** The encoders of the HTTP port did not use what the writers of files do.

**The fix.** VOTable and FITS describe a doubt. Stock clients would take a comment for the names of the columns, so CSV and TSV are refused if they would hide the unit of a position or of a recognised motion.

**Its test** is `test_an_answer_keeps_a_doubt_or_is_refused_in_a_format_that_cannot`, in [`test_remarked_uploads.py`](../../tests/web/test_remarked_uploads.py).

**The cost.** Errors and radii, which a caller must name, still lose their units in such a download.
