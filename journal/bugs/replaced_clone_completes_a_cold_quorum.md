# The disk of a replaced clone completed a quorum in a cold start

**Found by** the review of the ledger.

**How it showed.** [The journal](../0078-remembering-a-replaced-machine.md) admitted it by reasoning. A member was replaced by a machine that looked just like it. The replacement and two others acknowledged entries, and those two lost their disks.
The old machine then answered in the cold start, and the ledger went on without the entries.

**The cause.** The old machine cannot be told from its replacement on a disk that was rolled back, and a cold start with such a disk must need no person. But either way the disk is old, and yet it counted as one of the three sound disks that a start needs.

**The fix.** A disk is not counted as sound if the newest log shows a later turn of its member than its label does. That needs no knowledge of the machine.
A member that is killed just after its admission would look the same, so it notes in its label, beforehand, that it is asking for a turn.

**What cannot be fixed.** If the other two disks were rolled back within one run of their members, nothing on any disk shows it. The members then see one old disk and four sound ones, from which they must start. That takes three bad disks.

**The test.** `the_disk_of_a_replaced_clone_completes_no_quorum_of_sound_disks`, in `crates/launcher/tests/ledger_members/old_address.rs`, with real members.

`the_last_copy_of_an_entry_outlasts_returns_that_stop_at_any_step` relied on a start by itself with two old disks and two empty ones. It now confirms the loss, as a person would, and checks the same.
So does `a_disk_from_before_its_members_last_return_can_complete_a_cold_quorum`, under a new name. It asked for a start by itself from just the disks that the members see in this bug, so no fix could pass it.

**The cost.** Each return writes the label once more. A ledger with three disks that are empty or known to be old now waits for a person.

**Independent check.** A reader who had not written them found both changes of tests justified, and as strict as before.
