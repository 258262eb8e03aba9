# A catalog's name means an upload of the same name, once the catalog has an AS

**This is open, and can give a wrong answer.**

**Found by** an independent tester of the last fixes.

**How it shows.** After `FROM TAP_UPLOAD.stars JOIN stars AS s`, `stars.ra` means the upload's column. A match that was meant to compare the two tables gives every pair.

**Cause.** That is what standard SQL says, for the `AS` hides the catalog's name. But [the refusal of two tables with one name](bug-upload_named_like_a_catalog.md) asks for an `AS`, and so leads people here.

**What was tried.** The other direction, in which the upload has the `AS`, is refused. This one was left because it is valid SQL. Refusing it too is left to try.

**Its test** is [`short_name_means_the_upload.py`](../tests/known_issues/short_name_means_the_upload.py), which is expected to fail.
