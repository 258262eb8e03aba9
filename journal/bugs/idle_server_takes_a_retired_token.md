# An idle server took a retired token for its first calls

**Found by** an independent tester.

**How it showed.** Several calls came at once, long after the secrets were retired, and some were answered.

**Cause.** One caller read the files again, and the others went on with the old secrets meanwhile, whatever their age.

**Fix.** The others wait for that reading. They give up a second after it began, so that a stuck disk does not stop a server's pings.

**Test.** `a_caller_who_comes_while_old_secrets_are_read_again_gets_the_new_ones` is in `crates/security/src/rereading.rs`.

**Cost.** Callers wait for a few small files, at most once a second.
