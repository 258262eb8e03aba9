# Every call to the system was made to fail in turn

This was an independent search for lost data in the commands and the embedded store. It is recorded here because it found so little.

**The method.** A tracer counted a command's calls to the system that touched its store, its back-up, its input or its output. The command was then run again for each of those calls, or for every
second or third where there were hundreds. At that call it was killed, or got Ctrl-C, or the call failed once, or all later writes found the disk full, or all later calls failed. Not every command met every kind of fault.
Afterwards the rows had to agree with the exit code, and an ingest, a back-up or a restore had to succeed when it was run again.

The commands were a first and a later ingest, a retraction, a drop, a first and a second back-up, restores of our own back-up and of one from commit 5aa71dc, the first opening of that commit's store,
the merging of a mirror, reading folders of seven formats and of HATS, and writing four formats. That came to about 4,500 runs.

Three processes also used one store for 50 seconds, with timeouts of a few milliseconds and random interrupts, while they were killed 25 times and the store was backed up.
The outcome of each of their 1,424 calls agreed with what was stored. And a process of commit 5aa71dc that shared a store with this build refused to go on after the first new entry.

**What came of it.** No row was lost or doubled, and no answer was wrong. Some messages blame the wrong thing when the disk fails: a folder that cannot be looked at is called "not a directory", with exit code 2,
and a HATS export that cannot read back its own footers reports an internal error. Nothing is applied in those cases, and they were [mended later](bugs/failing_disk_is_blamed_on_the_caller.md).
Reading the code behind those messages found [a pattern that passed over a link](bugs/pattern_passes_over_a_forbidden_link.md).

**What it does not show.** It kills a process, and does not cut the power, so it says nothing about missing syncs.
