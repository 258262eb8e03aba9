# A partial match of a batch could never be read

**Found by** an independent tester of matches.

**How it showed.** With nodes down, a batch's match at 30 arcseconds listed too little as missing, and each reading was
`Unavailable`.

**Cause.** A wide match first reads the left rows of every cell. The survey looked only at cells that had right rows
near them.

**Fix.** The survey also covers what that first search reads.

**Test.** `test_a_batchs_wide_match_can_be_read_without_its_unreachable_sky`.

**Cost.** `missing` may list sky in which there could have been no pair.

**Independent check.** An independent tester killed four nodes of eight, and asked for a batch's partial matches at 300 and 900 arcseconds: all pairs, the nearest, the mutual, `keep="left"` and a filter. Each could be read. None had a pair that the whole answer lacked, and every pair that was left out had its left row in `missing`.
