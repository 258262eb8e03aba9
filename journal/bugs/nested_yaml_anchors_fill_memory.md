# A header of 1 MB with nested anchors took 2.1 GB to read

**Found by** an independent tester of the fixes.

**How it showed.** The script `nested_yaml_anchors_fill_memory` made such an ECSV file on purpose. Only the client that reads it is harmed.

**Cause.** The loader copies whatever has an anchor, whether or not an alias follows.

**Fix.** Anchors are blanked too, but for those of short maps (`without_costly_aliases`, in `formats/src/ecsv/header.rs`). The script then took 250 MB, as it does without the anchors.

**Test.** `only_the_anchors_and_aliases_of_short_maps_are_left_for_the_loader_to_copy`, beside it. The script was seen to fail without the fix, but this test was not run so.

**Cost.** None.

**Independent check.** The fix refused a sound header with an anchor after a block of text that is not ASCII, where the scanner miscounts (`small_leftovers`). Such an anchor is now left as it is. So a file that is made for the purpose can still take much of its reader's memory, as `docs/operating/security.md` says.
