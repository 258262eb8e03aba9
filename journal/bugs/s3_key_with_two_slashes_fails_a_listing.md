# One S3 key with two slashes failed a whole listing

**Found by** an independent tester of files.

**How it showed.** `s3://vault/odd/*.csv` was `Unavailable` if the bucket also had `odd/c//1.csv`, which the pattern leaves out.

**Cause.** The S3 library cannot name a key with an empty part, a `.` or a control character, and fails the whole page that lists one.

**Fix.** A page that fails so is asked for again at half its length, until that key comes alone. The listing then goes on after it (`formats/src/bucket.rs`).
The key is refused by name only if it is meant, because the library cannot fetch it either. Listing one level at a time was the other choice, but the prefix `c//` fails in the same way.

**Test.** `test_a_key_with_two_slashes_matters_only_if_it_is_meant`, in [`test_folders.py`](../../tests/files/test_folders.py).

**Cost.** Up to about 60 more requests for a lone key of this kind, and one for each in a run of them.

**Independent check.** An independent tester put keys with `//`, `/./` and `/../` among sound ones in a mock of S3, at random places and at both ends of the listing. In eight folders, one of 1,100 files, a pattern read each sound file once. An odd key was refused by name if a pattern reached it with `**`, or matched its folder.
