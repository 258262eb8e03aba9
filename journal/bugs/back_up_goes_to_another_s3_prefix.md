# A back-up was written under another S3 prefix than the one that was named

**Found by** an independent tester of the operator's tools.

**How it showed.** `s3://vault/cerro-pachón` went to `cerro-pach%C3%B3n/`, and a back-up that another tool had put at the real prefix was not found.

**Cause.** The prefix was made with a function that percent-encodes.

**Fix.** It is taken as it is. A restore that does not find its version there looks under the encoded prefix too, where earlier releases wrote.

**Test.** `test_a_prefix_means_itself_and_an_earlier_releases_encoded_one_is_still_found`, in `tests/backup/test_object_store.py`.

**Cost.** The next back-up to such a prefix copies everything.

**Independent check.** A tester backed up to and restored from eleven prefixes with spaces, percent signs, question marks, brackets, backslashes and Chinese on a mock of S3. All restored, and all were under the named prefix except one with a doubled slash.
