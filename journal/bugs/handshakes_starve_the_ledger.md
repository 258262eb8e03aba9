# Members of the ledger that were starting spent half their processor time on handshakes

**Found by** runs of the tests on a busy machine.

**How it showed.** It has no script. On a busy machine, three of the members' tests each failed once, because the ledger had no leader for five seconds.

**The cause.** While a member is waiting to start, it and the others call one another many times a second, and every call takes one to three handshakes.
Our keys, and the first choice of key exchange, were on the curve P-384, only because that is the libraries' default. It is far slower than the usual curves. In a profile of three
of those tests, that arithmetic alone took a quarter of all samples, without counting etcd's side of it. That this is what starved the elections is inferred.

**The fix.** New secrets have P-256 keys, and a member offers X25519 first. The same three tests took 20 s of processor time, where they had taken 45 to 57 s, without counting the fronts' own.

**The test.** `keys_are_on_a_curve_whose_handshakes_are_cheap`, in `crates/security/tests/folder.rs`.

**The cost.** The keys have 128 bits of strength and not 192, as most of the web's do. Secrets that were made earlier keep their keys, and go on working.
[The aliases on loopback](impostor_on_loopback_kills_ledger.md) later took back part of the saving.
A machine that is starved badly enough still loses its leader: with about an eighth of a core for each ledger of five, half of the members' tests fail.

**Independent check.** It was read, and nothing was measured again. A cluster whose secrets 5aa71dc had made went on serving while its members were upgraded one at a time, and after a cold start.
