# A newcomer reads the manual

**The problem.** The manual's examples are tested, but only as they are written, and only on an embedded store. That does not show that someone new can work from it.

**The method.** A model that had written none of the project read only the README and docs/, and used a development build of `f4d1fe7d` with ten local nodes in five racks.
It matched FITS files of Hipparcos and Gaia, matched them with motions and errors, ran SQL on a saved match, used TAP from pyvo, shared a private table, and restored
the cluster's back-up into a folder. All six worked. It then followed "Running a night" on the cluster, with 16 senders at once.

**What it explained back.** A batch is written to three racks, unseen. One entry of the ledger, on three of five disks, makes it a version, and it is matched at that version.
After any failure the sender repeats it with its key. When a rack dies, look at `health`, restart nothing else, wait for repair, replace the ledger's member first, and then
replace or drain the nodes. This agrees with the opening comments of the gateway's write path, `Members::is_safe` and `Health::is_healthy`.

It then killed a rack under two senders, emptied its folders, replaced one node and the member, and drained the other node. All 602 visits were stored once, and no sender saw an error.

| stumble | what was done |
|---|---|
| Two of the guide's examples failed on a cluster. Each had opened a store of its own, with another catalog called `detections`. | They use the one store and other names, so the existing test would now catch such a clash. |
| The senders' lines were mixed together, because `print` wrote each in pieces. | Each line is one write. |
| The guide did not show how to find an object by position, or say that a light curve comes unsorted. | It has an example and says so. |
| Adding a column stopped the sender that still had the old ones. The guide only implied that. | It says so in bold. |
| Giving both epochs without `at_epoch` moves nothing: 76,757 pairs in place of 110,349. Only a cell of a table said so. | The page says it beside its first example. |
| `health` lists a dead node as `serving`, and `--check` succeeds before a drain has ended. | The steps for a lost rack say both. |
| Nothing said how to make a second user on a local cluster. | The page on clusters gives the command. |
| An unquoted `vera~pairs` in SQL gets a list of operators, and no advice to quote it. "Let it evolve" does not name `evolve=True`. | Both messages are unchanged. |

**The released examples.** Of the 13 tests of examples in `9d90355`, 12 pass on this build. The other shows a token that begins with `sw1.`, and new ones begin with `sw2.`. The changelog now lists that.
