# One comma between semicolons refused a whole catalog

**Found by** a developer, who [compared real files with astropy's reading](../0590-real-files-against-astropy.md).

**How it showed.** OpenNGC could not be matched or stored with any option, because a column of cross-references has `5183,5184`.

**Cause.** What might be a decimal comma was a flaw of the file, and not of its column.

**Fix.** Only that column is refused, and `as_text` settles it. A position with a decimal comma is an error even with `skip_invalid`, which would otherwise have left such rows out.

**Tests.** `test_a_comma_between_semicolons_spoils_only_its_column` and `test_a_position_with_a_decimal_comma_is_not_skipped`, in [`test_text_lines.py`](../../tests/files/test_text_lines.py).

**Cost.** None is known.
