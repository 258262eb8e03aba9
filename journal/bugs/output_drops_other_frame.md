# FITS, VOTable and ECSV output dropped the mark of another frame

**Found by** the independent search of commit 5aa71dc.

**How it showed.** Positions in FK4 that were written to such a file, or turned into an astropy table, were taken for
ICRS when they came back. It was found by reading, and has no script.

**Cause.** Only Parquet kept the column's metadata whole.

**Fix.** FITS gets `RADEn` and `EQUIn`, a VOTable gets a `COOSYS`, and ECSV and astropy get `other_frame` in the
column's `meta`.

**Test.** `test_an_answer_keeps_the_frame_of_its_columns` in `tests/files/test_frames.py`.

**Cost.** None. CSV has no place for it.

**Independent check.** FK4 positions that were written in each of the four formats, or turned into an astropy or a
pyarrow table, were refused when they came back. astropy's own reading of the VOTable or the Parquet file loses the
mark, as does `fits.getdata`.
