# A TAP query with an upload from astroquery never returned

**Found by** an independent tester of the clients.

**How it showed.** In the script `astroquery_tap_upload_hangs`, `launch_job_async` with an upload was still polling after ten minutes, and `launch_job` was told that `LANG` is missing.

**Cause.** astroquery does not put its multipart boundary in quotes, though it has `=` in it. The parser refused that, and the body was then read as a form, which made a job that nobody started.

**Fix.** Such a boundary is taken as it stands, and a multipart body is never read as a form (`boundary_in`, in `web/src/parameters.rs`).

**Test.** `test_astroquery_gets_the_pairs_of_an_upload`, in `tests/web/test_tap.py`. Without the fix its first case was seen to fail. The second would never end.

**Cost.** None.

**Independent check.** Synchronous and asynchronous uploads of tables and files held. A table with `output_format="csv"` was refused, because astroquery also sends `format=votable` for its upload (`served_leftovers`). That one spelling is now passed over beside a `FORMAT`, and the test has the case.
