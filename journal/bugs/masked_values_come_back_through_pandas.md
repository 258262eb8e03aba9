# Masked values came back through pandas

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** astropy's Parquet file, read with pandas, had its masked magnitudes stored as data.

**The cause.** A mask was applied only if astropy's note named it, and pandas drops the note.

**The fix.** A column of booleans called `mag.mask` hides values of `mag` in any table. It stays a column itself, so that such a table still fits the catalog that it began. Dropping it, as the note does, would have refused every later batch of those.

**Its test** is `test_a_mask_holds_after_another_library_has_dropped_its_note` in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**The cost.** None is known.

**Independent check.** A tester found that masks of numbers, text, booleans and positions hold through pandas, also after saving as CSV or Parquet. Masked elements of an array column were stored as data when pandas had read the file. That [has been mended](masked_array_elements_come_back_through_pandas.md).
