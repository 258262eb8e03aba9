# `health` passed while two members of the ledger were dead

**Found by** an independent tester of the operator's tools.

**How it showed.** A gateway's `--ledger` listed three of the five. With the other two dead, `health --check` succeeded.

**The cause.** The roll call went through the gateway's list, and never compared that with the ledger's own.

**The fix.** Each member that answers says which it is, and how many there are. Any that the list lacks counts as absent, also if the list has one member twice. Such a gateway still serves, but is never healthy, and says why.

**The test.** `a_roll_call_misses_the_members_that_its_client_was_not_given`, in `crates/consensus/src/simulation/leaders.rs`.

**The cost.** A site that lists only some members must complete the list for `health` to pass.

**Independent check.** A tester gave a gateway lists with four members, with repeated members, and with one member under two host names, while an unlisted member was dead. Health failed each time and said that a member was not listed.
