# Retiring secrets cut an operator's own chain of certificates

**Found by** an independent tester.

**How it showed.** `secrets retire` dropped the intermediate from `gateway/to-clients.pem`, and no new client could connect. `rotate` refused a certificate with a wildcard.

**Cause.** Everything after a chain's first certificate was taken for the old authority's voucher.

**Fix.** Only a chain that our own authority signed is shortened, and a wildcard is not taken for a host.

**Test.** `an_operators_own_chain_outlasts_a_rotation_that_it_is_put_back_after` is in `crates/security/tests/security/connections.rs`.

**Cost.** None.
