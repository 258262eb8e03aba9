# Retractions and dropped names stayed in every gateway's memory without a limit

**Found by** a developer, who [listed what grows with age](../0213-what-grows-with-age.md). An independent tester of healing measured it.

**How it showed.** After 30,000 replacements whose old versions had all expired, a new gateway had allocated about 150 bytes more for each. Every name that was ever dropped stayed too, and so did the key of every load that was given up.

**Cause.** A retraction was an item in each of five maps, and nothing trimmed those or the two lists of names.

**Fix.** An earlier attempt stopped at the finding that none of this can simply be trimmed. [The decision](../0641-what-the-ledger-keeps-of-what-has-gone.md) has the options.
- A retraction is now packed into about 14 bytes, and a cluster has a stated limit of 16 million. They are still kept for their catalog's life.
- Only the latest 16,384 to 32,768 dropped names are kept, and as many keys of loads. An attempt from before the newest that has been forgotten is void.

**Test.** `crates/ledger/tests/memory.rs` measured 184 bytes for each retraction before the fix, and 14 after. `crates/ledger/tests/state/growth.rs` has the names, and `retractions_stop_at_their_limit_until_a_catalog_has_gone`, in `crates/cluster/tests/mishaps/keys.rs`, the limit.

**Cost.** No format changes. To look up a retraction reads up to 128 packed items, and to make one rewrites four such blocks. A query or a digest at an old version pays that for each later retraction. A catalog with no retractions pays nothing.
A call that outlasts 16,384 drops is sent again, and may be left in doubt if its answer was lost too.

**Independent check.** An independent tester made 10,997 retractions in random order on a real cluster, and expired half of the versions. Searches at 80 old versions and 600 resent keys agreed with a model, before and after the gateway was restarted. So did a restored back-up.
A batch was then held in a proxy, its catalog was dropped, and 33,500 more names were made and dropped. When the batch was let through, the catalog did not come back. Memory was not measured, and the limit of 16 million was not reached.

**A later check.** Searches at hundreds of old versions, among thousands of retractions and replacements and after expiry, agreed with a model in stores and clusters that were upgraded from the release and in their restored back-ups.
