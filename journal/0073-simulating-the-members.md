# Simulating the members of the ledger

There are two simulations, and both run the real members and their real client.

**The members' own**, in `crates/consensus/src/simulation`, is small and quick: a seed takes about 45 ms. It has three clients that append, pin,
read and fold, and a record that checks every answer. Its faults are kills, losses of power that tear unsynced writes, pauses, cuts in one direction or
both, messages that are lost, late or doubled, disks that are full, stuck, empty, old, damaged or another member's, and replaced machines that run on and boot
again while some members keep their address. It never makes more disks bad than the promise allows. Three seeds in eight presume members lost.
Each run ends by checking that all five come back, that every disk is mended, and that a write waits at most 500 ms when the leader fails.

**The whole cluster's** had a model of etcd that took consensus for granted. It now has five members, which tick every 100 ms. 60 seeds took 49.6 s of
processor time, against 45.5 s with the model. Seeds 0 to 3,299 and 60 large ones pass, and its planted bugs are still caught.

## Seeds 0 to 19,999 of the members' own

These ran before [the review](0077-the-review-of-the-ledger.md), when a stale address still counted as a bad disk. That hid a way to lose an entry.

| | |
|---|--:|
| entries acknowledged, in doubt and refused | 3,081,294, 12,406 and 1,172 |
| epochs, and identities | 51,931 and 287,733 |
| losses of all power | 17,175 |
| empty, old and damaged disks | 12,383, 11,398 and 11,934 |
| replaced machines that ran on | 12,397 |
| the longest wait after the leader failed | 401 ms |
| broken promises | 0 |

## What it found

**A replaced machine could keep the others from ever electing a leader.** Seven of the first 20,000 seeds ended with a ledger that took no entry. At
first a waiting member told the running ones to halt, when its census showed that their quorum was lost. In those seeds an old machine counted itself in
the place of its replacement, so to it every new epoch looked short of a quorum, and it halted each one. Nothing was lost. Now no member can
halt another. A running member takes its own census, in which an old machine that nobody calls does not appear.

Two more faults were found by reading, while the simulation was being written:

- An old machine that was paused after the others had vouched for it could later have evicted its replacement. It now names the identity that it replaces
  from before it asks them to vouch.
- A person's word that members are lost stayed in a member's status after it had started, and a later cold start could have used it.

## Planted faults

Each is a switch that exists only in the crate's own tests. Its test looks for a seed in which the fault does the very harm that the rule prevents.

| the rule | the fault | the first seed, and what it showed |
|---|---|---|
| no vote before catching up | the copy is not synced first | 0: it votes without an acknowledged entry |
| a new identity at every start | the identity is kept | 1: a fork |
| a cold start hears all five | four will do | 5: the ledger goes back |
| it begins from the newest disk | from any | 0: the ledger goes back |
| checksums | they are ignored | 5: a damaged entry is served |
| damage is mended | it is not | 5 |
| sync before acknowledging | no sync; or no wait for it | 3: the ledger goes back. 208: a fork |
| only committed entries are served | an append is answered at once | 0: an acknowledged entry is lost |
| a pin needs a quorum | the leader trusts itself | 13: a stale pin |
| no context is used twice | one context for all | 13: a stale pin |
| at most once | every copy is appended; or trimming is ignored | 0 and 0: an entry is there twice |
| a refusal needs proof | a lost answer passes for one | 129: a refused entry is in the log |

We were wrong twice about what chance would find.

- **The reused context** first "passed" because it broke the ledger in another way, so the tests now name the harm that they expect. Then 4,000 seeds did not show a stale pin.
  That takes a deposed leader which hears old answers again just after it has been asked. One fault now arranges all of that.
- **A broken pledge** was never noticed in 4,000 seeds, for it needs members to pledge and rejoin in turn within one round. So the second round of a cold start and the
  rising epochs rest on [the argument](0071-why-the-ledger-is-safe.md), and on two direct tests in `cold_start.rs`.

Neither simulation loses three disks, so going on from two is tested only with real processes. The move from etcd's files is not simulated either.
That nodes stop a ledger which has gone back, and that a cluster needs five racks, have not changed and have no planted fault here.

## The audit's nights

Three of the eight nights were played, on four cores of a machine whose load average was 280 to 545. That was before followers stopped being told of each commit.
`old disks` and `outages` had no violation. **`empty disks` failed:** health did not return in time after "restart everything with a wiped rack". No answer was wrong and no row was lost.
The ledger began its new epoch at once and served to the end, and the nodes reported slow disks 615 times, from before that fault on. So the overloaded disk is the likely cause.
But the record does not say which part of health was lacking, and a member whose sync takes two seconds counts as absent too. The night was not played again.
