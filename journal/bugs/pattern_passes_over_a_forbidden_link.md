# A pattern left out the files behind a link that it was not allowed to follow

**Found by** a developer or a checker (the record does not say which), by reading.

**How it showed.** `survey/night2` was a link into a folder that the user could not enter. An ingest of `survey/*/*.csv` stored the first night alone, without a word.
It was found by reading, after each of an ingest's calls to the system had been made to fail in turn, and has no script.

**Cause.** Any failure to look at a link was taken to mean that the link was broken. In the same way, a failure to look at the properties of a HATS table meant that it had none,
so that an error of the disk could have a margin read as part of its catalog.

**Fix.** Only "there is no such file" now means that nothing is there (`look_at`, in `crates/formats/src/input.rs`). Any other error refuses the table, and names the path.

**Test.** `test_a_pattern_does_not_pass_over_a_link_that_it_may_not_follow`, in `tests/files/test_folders.py`. It was seen to fail without the fix. No test makes the look at the properties fail.

**Cost.** A pattern that passes through a link which leads only to itself is refused too.

**What remained.** A link to a disk that is not mounted is a broken link, and was still passed over. That [has since been mended](pattern_passes_over_a_broken_link.md).

**Independent check.** The code was read, and five ways to name a folder with a broken link in it were run on this build and on `5aa71dc`. Both refused the same two, and passed over the link in the other three.
