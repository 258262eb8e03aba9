# `SELECT t.* FROM TAP_UPLOAD.t` was refused

**Found by** an independent tester of the web services.

**How it showed.** The statement was refused for an "invalid qualifier", though `t.id` was taken.

**Cause.** DataFusion wants a table's whole name before a `*`.

**Fix.** The whole name is put there (`selected`, in `sql/src/exact/spelling.rs`).

**Test.** `test_all_of_an_uploads_columns_are_selected_by_its_short_name_too`, in `tests/web/test_tap.py`.

**Cost.** None.
