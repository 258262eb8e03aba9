# Some misread batches could not be mended as the changelog said

**Found by** an independent tester of the clients.

**How it showed.** A batch that `5727d02d` had stored with a wrong unit, or with padded ids as integers, was refused when it was sent again with `replaces`. Ids such as `+12` were taken, and stayed integers.

**Cause.** The advice was wrong. A catalog keeps its columns' units and types, and its older versions still show the misread rows under them.

**Fix.** The changelog now sends such files to a new catalog. To let a replacement change a unit would give the rows of those older versions another meaning.

**Test.** None, for no code changed. The tester's three files were stored in new catalogs, with the right units and ids.

**Cost.** The mended rows have another catalog's name, unless the old one is dropped first.
