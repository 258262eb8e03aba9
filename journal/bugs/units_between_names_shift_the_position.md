# Units between names shift the position

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** Under `# RA (deg) Dec (deg)`, the third of four fields was taken for the declination.

**The cause.** Any comment with a position in it and a word for each field was taken for the names.

**The fix.** It is not if a label, a bracket, a unit or a frame stands before the end of the position. The file then has no header, and is refused.

**Its test** is `test_a_label_or_a_unit_in_a_comment_is_not_taken_for_a_name`, in [`test_whole_positions.py`](../../tests/files/test_whole_positions.py).

**The cost.** A commented header is also refused if a name such as `[Fe/H]` comes before the position.
