# A partition carried a token that can write

**Found by** an independent tester of the manual's warnings.

**How it showed.** A pickled partition held its caller's whole token, where the right to read one result would do.

**Cause.** A worker connected again with the arguments that the caller had given to `connect`.

**Fix.** The caller narrows its token by itself, as with a macaroon. It signs a hash of the question, which names the version, with the token's signature, and passes on that proof without the signature. A gateway works out the same. `Tokens::identify`, which every port calls, refuses such a token. Only a run of that very question that saves nothing, a ping and a reader's pulse accept it.

A token with just `read` was not enough, because that right can still save, share and drop tables in its user's space, and read all of them. Having a gateway issue the token would have needed one more call, for the same result.

**Test.** The last two in [`test_narrow_tokens.py`](../../tests/cluster/test_narrow_tokens.py), and `a_narrowed_token_serves_one_purpose_and_cannot_be_altered` in `crates/security/tests/tokens.rs`.

**Cost.** A partition's call hashes its question once.

**Independent check.** A tester of the cluster's core [tried the partitions' tokens](../0684-a-third-search-and-its-fixes.md), and they held.
