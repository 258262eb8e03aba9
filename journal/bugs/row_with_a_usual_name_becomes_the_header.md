# A first row of words became the header if one of them was a usual name

**Found by** the developer who mended [a wider bug](first_row_of_words_becomes_the_header.md).

**How it showed.** `# star kind` above `vega,name` and `sirius,B` gave one row, in columns called `vega` and `name`. A list of columns, with `# column type` above `id,int`, is the likelier case.

**Cause.** One usual name outweighed any comment. Such a file has the shape of a sound one with a title, so it has two readings, and one was guessed.

**Fix.** The signs of a header are now ranked, in `formats/src/csv/first_line.rs`. A usual name is only a weak one, unless a word also stands above digits. It does not outweigh a comment that has just one word for each column.
A line of nothing but usual names, such as `name` under `# targets`, is still the header.

The same ranking lets in sound files that were refused, such as `# my light curve` above `mjd mag err`. No row has `mjd` in the place of a number.
At first any three different words above numbers were enough too. A tester then lost the row `Vega,sat,bad,edge`, so that guess was taken out.

**Tests.** `test_one_usual_name_does_not_make_a_row_of_words_the_header` and `test_a_title_may_stand_above_names_that_no_row_would_have`, in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**Cost.** `name,kind` above rows with no digits is refused under a title of just two words. Such a table has no positions, so only SQL could use it.

**Independent check.** That cost was too high: a tester met it at once with `# Target list`. A line that starts with a usual name is the header again, unless the comment has the rows' own separators.
So `# column type` above `id,int` is read as a title and a header, and `# column,type` is refused.
