# Text from an ECSV file was stored with the quotes of its JSON

**Found by** an independent tester of the clients.

**How it showed.** astropy holds the text of a VOTable, such as Gaia's `designation`, as Python objects, and writes such a column to ECSV as JSON. In the script `ecsv_of_object_strings_keeps_json_quotes`,
the ids were stored as `"Gaia DR3 1"`, quotes and all, and `variable = 'VARIABLE'` found no row. Nothing was said.

**Cause.** The reader ignored `subtype: json`.

**Fix.** In such a column a JSON string is taken for its text, and `null` for a null (`formats/src/ecsv/values.rs`). Any other JSON stays the text that it is.

**Test.** `test_text_that_astropy_holds_as_objects_is_the_same_in_its_ecsv_file`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** A catalog that an earlier build loaded from such a file keeps its quotes, and sending that file again with its key is a `Conflict`, for it is other data. Load it again under a new name.

**Independent check.** Escapes, masks, a mixed folder, 120,000 rows and a key that was sent again held. A NaN among such strings became the text `NaN`, which [has been mended](nan_among_texts_becomes_a_text.md).
