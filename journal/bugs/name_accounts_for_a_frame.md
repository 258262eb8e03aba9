# A column of names accounted for VizieR's frame

**Found by** an independent tester of files, who read the code.

**How it showed.** Under `#Coosys B1950`, plain `RA` and `Dec` were taken for ICRS if a column of names was described as "from the B1950 position".

**Cause.** VizieR's text does not say which columns a frame is for. Any column that mentioned it was taken to be that one.

**Fix.** A column whose UCD says that it is no position does not count.

**Test.** `test_only_a_position_accounts_for_a_frame_that_vizier_declares`, in [`test_text_lines.py`](../../tests/files/test_text_lines.py).

**Cost.** None is known.
