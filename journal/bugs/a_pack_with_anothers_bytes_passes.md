# A file with another pack's bytes passed every checksum

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `a_pack_with_anothers_bytes_passes`, one pack is copied over another, as a repair of the file system might do.
Queries then gave the first batch's rows twice and the second's not at all, while `health --check` passed.

**Cause.** Only a pack's name said which batch it held. Its bytes were sound, and so passed.

**Fix.** The checksum of a pack's directory now also covers the id of its staging, which the reader takes from the file's name.
A pack with the wrong bytes counts as damaged: other copies are read, and repair replaces it. The name of such a pack ends in
`-signed.pack`, so the bytes of an older pack cannot pass for it either. Packs of the old format are still read, and the first
sweep rewrites them. An old pack that had the wrong bytes before that sweep cannot be told from a sound one.

**Tests.** `a_pack_that_has_another_packs_bytes_is_damaged` in `crates/store/tests/store/damage.rs`.
`tests/backup/test_earlier_build.py` opens a store of the old format, and sees its packs rewritten.

**Cost.** Packs have format 3. After an upgrade every pack is copied once: by a node in its sweeps, which give way to visits, and by an
embedded store when it is first opened, which makes that one opening as slow as copying the store.

**Independent check.** The script passes, and the test fails when the fix is taken out. Two things were found. A pack that had the bytes of another pack of its own staging passed, and the sweep then deleted that other as a spare copy. The checksum now covers the whole span of segments that the name gives (`a_pack_that_has_the_bytes_of_another_of_its_staging_never_stands_in_for_that`). And [an older build did not refuse such packs by name](older_build_misreads_signed_packs.md). The test of a flipped bit in the format writes 7 where it wrote 3. That is as strict: 3 is now the format, and 7 is a higher number one bit away.

The test of a pack of the same staging was later seen to fail when the checksum covered only the staging.
