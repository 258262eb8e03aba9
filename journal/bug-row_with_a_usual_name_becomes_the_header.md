# A first row of words becomes the header if one of them is a usual name

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [a wider bug](bug-first_row_of_words_becomes_the_header.md).

**How it shows.** `# star kind` above `vega,name` and `sirius,B` gives one row, in columns called `vega` and `name`.

**Cause.** Such a file has the very bytes of a sound one with a title above its header.

**Test.** [`row_with_a_usual_name_becomes_the_header.py`](../tests/known_issues/row_with_a_usual_name_becomes_the_header.py), which is expected to fail.
