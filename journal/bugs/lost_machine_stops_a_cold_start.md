# With one member of the ledger gone, a loss of power leaves the cluster down until a person acts

**Found by** the independent search of commit 5aa71dc.

**This is a limit, and [the page on clusters](../../docs/operating/ledger.md#a-cold-start-needs-all-five-members) states it.** No fix can keep P24 of [the promises](../../tests/promises.md), so P65 gives way. A site can choose otherwise, with a setting that is off by default.

**How it shows.** One of the ledger's five members is gone for good. Then the power fails, or two
other members restart together. The cluster stays down, though four members run on sound disks. Nothing is lost: it answers again as soon as
an empty replacement is started.

**The cause.** A cold start waits for all five members on purpose. P24 says that no acknowledged write is lost while at most two of the five disks are old,
and P61 that three members are enough to acknowledge one. Call the members a to e, and take two stories.

1. e stops answering. Then the power fails. a, b, c and d return on sound disks, and e never does.
2. e stops answering, but it is only paused. Later a and b are cut off, e wakes, and c, d and e acknowledge a write. The power fails. c and d return on disks
   from just before that write, and e is slow to boot.

In both stories a, b, c and d hold the very same bytes, and e is silent. So whatever they do in the first, they do in the second. If they start, they lose a write
that e holds, with only two disks old. Waiting longer does not help, for e can be slower than any wait.

**Can the nodes be the missing witness?** Each remembers the highest position of the ledger that it has been told of. They cannot, for three reasons.

- They are told after the commit, without anybody waiting for that, and they do not sync it. The last write before a loss of power is just the one that they may not know.
- That could be changed, at the price of another round of syncs before every acknowledgement. But then the nodes' disks would have to be believed, and P24 asks nothing of them.
  In the second story, let the nodes that were told be on the machines of c, d and e, or on other disks that were put back with them. The two stories are the same again.
  More witnesses make that less likely, which is a different promise.
- Today they can only stop the gateways afterwards (P25). By then the four have a leader, and e replaces its disk with their copy when it returns.

**Other ways.** If a write needed four members, four disks would be enough, but the ledger would stop when a rack and a machine are down.

**What if e has been gone for weeks?** The four have had a quorum all that time, and could record that e is lost, or vote it out. Neither keeps both promises, however long e has been silent.

Take any design at all, and any run in which e falls silent, time passes, the power fails, and a, b, c and d then serve again without e. Call the moment of the failure T.
Make a second run that is the same until T, but in which e was only paused or cut off. The four cannot tell those apart, so they have recorded and voted just the same, and their disks at T are the same.
In the second run, at T:

1. a and b lose their power, and e is heard again. That is two faults.
2. c, d and e run and reach each other, so by P61 they acknowledge a write.
3. They lose their power too. c and d return on their disks of T, and a and b on their own, which have not changed since T. That is two old disks. e is slow to boot.

Now a, b, c and d have the same bytes and hear the same silence as in the first run. So they serve again, without the write, which breaks P24.

A design can escape only by refusing step 2. To record that e is lost does not do that, for etcd would still count e's vote, so it would lose data. To vote e out does: c and d are then two of four.
But that gives up P61 for every member that was paused or cut off for long enough, as one with a full disk is, until it has been voted in again. etcd also ends a member that finds itself voted out,
and takes it back only under a new identity, which is [what the launcher gave up](../0017-ledger-members-that-return.md) so that an old disk can still complete a quorum. It would trade an outage after two
faults for another, and bring a new way to lose entries, so it was not built.

**The setting.** With `skyweave ledger --presume-lost-after SECONDS` on every member, one that has been the only absent member for that long is presumed lost, and the others start.
It counts as one of P24's two disks, so such a start survives one more old, damaged or empty disk, and not two. Two absent members are never presumed lost without a person:
`crates/launcher/src/ledger_member/absence.rs` says why one is safe even if the members disagree on who it is. Without the setting, start a replacement on an empty folder, or use
`--presume-lost`, as [the page on clusters](../../docs/operating/ledger.md) says.

**The tests.** [`test_cold_start.py`](../../tests/cluster/test_cold_start.py) checks the default: the members wait, say for whom, and go on once it is replaced.
`with_the_standing_setting_four_start_cold_by_themselves_though_one_has_an_old_disk`, in `crates/launcher/tests/ledger_members/main.rs`, shows the setting.
The script that first showed the bug was also run with `--presume-lost-after 10`, and the cluster came back with all its rows in both cases. That script had to be
adapted first: it took a member's addresses from etcd's `--listen` flags, which now name local sockets.

**Independent check.** This was by reading only. The two stories do leave the same bytes on four disks, as long as three members may acknowledge. So nothing can help when the machine is lost
with the power. For one that was lost long before, voting it out is an untried fix, and not an impossible one. (The argument above, that it would cost P61, was added later. A second reader found it sound, as long as P61 means any three of the five members, however long one of them has been away.) No order of starts was found in which `--presume-lost-after` loses a write
with one old disk among five, even if members disagree on who is absent. With three members it leaves no disk to spare.
