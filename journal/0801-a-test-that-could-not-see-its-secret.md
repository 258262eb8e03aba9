# A test that could not see its secret

`test_a_thorough_sweep_leaves_no_byte_of_an_expired_retraction` failed once in CI, before it had retracted anything: no file on any node had the 24 random bytes that it had stored.

The first guesses were a lost row, and a search that raced with the sweep. Both were wrong. In 36 runs the row was always in the catalog, and in the 16 that were watched from the start, **no file had those bytes until their segment was merged.**
A block of one binary value is mostly an Arrow stream's padding, so zstd saves over an eighth of it and codes the secret too. Only beside sixty other random notes is it left as it is.
The test waited for fewer than 400 segments, of a final 192, and so could go on before that one cell was merged.

So the test was wrong in two ways. It depended on the order of the merges, and it could not have seen the batch's first segment if that had been left on a disk.

The secret is now the start of a random note of 8 KiB, which no block can compress by an eighth. All three first copies are seen at once, and then the merged ones. The test also waits until some file has the secret beside another batch's note, which is the case that it is meant for.
Its limits and its last two checks are unchanged.
