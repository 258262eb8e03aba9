# The promises, checked on the ledger's format 13

All batches now go through one new entry of the ledger, every entry and message has a new encoding, and an embedded store keeps its ledger twice.
A tester who wrote none of that checked [the promises](../tests/promises.md) on the real programs of `9a1c5998`. The earlier release was `1bbd0934`.

**No acknowledged row was lost, and no answer was wrong.** One new promise is broken in two small ways: [an embedded ledger is not always mended by itself](#what-is-broken).

The build was only lightly optimised. Two or three nights at once shared nine cores, and the machine's load average was over 100 on 32 cores when it was looked at. So nothing here passes or fails a promise about time.

## The nights

The recorder and the checker are those of [the check before](0687-the-last-check.md), and are not in this repository. The checker rebuilds each catalog from the receipts, and compares the answers with a k-d tree.
Four client processes ingest, replace, retract, drop, save, follow and ask. Three things were added:

- A client writes down each write *before* it makes it. So clients can be killed too, and what they had in flight counts as in doubt. The next client sends some of its predecessor's keys again, and resumes its followers.
- An *upgrade* night begins with the release's servers and clients. After 30 to 50 seconds, with faults in the second half, all are killed at once. The new build starts on the same folders, with no step of the manual's procedure before it.
  In its first seconds, two gateways, a node and up to two members are killed six times. Then the riot goes on.
- An *embedded* night runs the same clients on one store. A client is killed every one to seven seconds, and sometimes all are. Every few seconds one of the ledger's files is damaged, once `health` has passed since the last damage.

| seed | night | nodes | seconds | faults | ingests acknowledged | answers | checks that held | alarms |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 79204 | calm, then a ledger put back and a restore | 6 | 35 | 5 | 2,176 | 274 | 22,575 | 0 |
| 79204 | riot, with the same ending | 6 | 60 | 32 | 2,766 | 299 | 28,364 | 0 |
| 79209 | only a rack and a machine | 10 | 110 | 58 | 5,703 | 554 | 59,789 | 0 |
| 79207 | more disks lost than is promised | 10 | 80 | 37 | 3,176 | 277 | 32,173 | 0 |
| 79211 | riot, with bursts of 450 batches | 5 | 90 | 35 | 13,142 | 313 | 115,247 | 0 |
| 79210 | riot | 15 | 160 | 95 | 6,558 | 792 | 68,603 | 0 |
| 79201 | upgrade, with no fault of the network | 6 | 130 | 42 | 6,705 | 676 | 68,363 | 0 |
| 79203 | upgrade | 6 | 140 | 50 | 5,921 | 527 | 60,494 | 0 |
| 79212 | upgrade, keeping every version | 6 | 120 | 52 | 9,434 | 595 | 89,247 | 0 |
| 79213 | upgrade | 6 | 80 | 38 | 4,786 | 603 | 48,201 | 0 |
| 79202 | embedded | | 90 | 52 | 3,615 | 736 | 39,315 | 0 |
| 79205 | embedded, begun by the release | | 120 | 64 | 4,285 | 939 | 47,428 | 0 |
| 79208 | embedded, with SQLite's journal damaged too | | 100 | 63 | 3,916 | 799 | 42,610 | 0 |

Night 79201 ran before `nft` was installed, so its faults of the network were counted but never happened.

Servers were killed, paused and starved. They were cut off wholly, in part or one way, and lost packets or had connections reset. Their disks were slow, stuck, full, failing, empty, old or rotted, and nodes were drained and joined.
The embedded ledger's files were deleted, emptied, cut short or filled with noise, or lost a byte, a page or their first 100 bytes. That happened 99 times.

In the five nights that began on the release, it acknowledged 15,230 ingests, and had 236 keys in flight when it was killed. The new build gave 423 receipts of the release's batches again, and 196 answers at the release's versions. All were right.

### Again on `c45c3cac`

Meanwhile the mending of an embedded ledger changed, so that a query leaves a damaged file as it is. Three more nights ran on that build. They are not in the other counts of this entry.

| seed | night | nodes | seconds | faults | ingests acknowledged | answers | checks that held | alarms |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 79214 | embedded | | 80 | 51 | 2,954 | 657 | 33,196 | 0 |
| 79215 | embedded, begun by the release | | 80 | 40 | 3,219 | 616 | 34,711 | 0 |
| 79216 | upgrade | 6 | 70 | 28 | 3,578 | 404 | 36,587 | 0 |

Both cases under [What is broken](#what-is-broken) are the same there.
The changelog now also says that an old receipt's `where` follows the new rules for numbers, which is listed as L57. The nights' filters compare only integers, so they could not show it.

## The results

| promises | result | what it rests on |
|---|---|---|
| Exact: P1 to P5, P7 to P11, P95, P136, P146, P147, P151, P152, P169, P173, P174, P192 | Held | 23,375 receipts, 1,464 matches, 1,113 searches and 539 statements |
| Durable: P13 to P16, P19, P24, P25, P200 to P202 | Held | Every catalog was read at each night's end. A ledger that was put back whole served none of 36 calls |
| Fresh, and versions: P39 to P46 | Held | 5,468 answers were fresh or of the version asked for, and 820 old ones were unchanged |
| Never silently short: P20, P47 to P51 | Held | Every answer was whole, refused or marked. Only three were partial, so P48 is thinly covered |
| Atomic, and keys: P29 to P38, P137, P149 | Held | 64,072 keys were each stored once, and 736 loads were whole |
| Errors: P52 to P56, P246 | Held | No refused batch appeared later |
| Followers, columns and objects: P132 to P135, P138, P160 to P162 | Held | 66,603 changes, and 8,438 receipts with objects |
| Probabilities: P172, P361 | Held | With given densities, and with those that the new rule measures |
| Sharing and quotas: P163, P164, P166 | Held | 376 looks at a private table, and 175 at a quota |
| Back-ups: P73, P75, P109, P110, P343 | Held | A back-up of the release was restored, and so were new ones in a place that the release began. Five restores went to clusters under faults |
| The upgrade: P341 | Held | The five nights above. The release refuses a converted embedded store, and a new back-up |
| The embedded store: P28, P344 | Held | Three nights, and the flipped bits below |
| Mending an embedded ledger: P345 | **Broken** | See below |
| Resending what a release before 0.5 misread: P255 | **Broken** on purpose | The changelog withdraws it. It was not tried |
| Files and numbers: P347, P350 to P354, P356, P358 to P360, P364, P365 | Held | One to five direct cases of each. The list says which parts |
| The other new promises: P342, P346, P348, P349, P355, P357, P362, P363, P366 to P371 | Not checked | They rest on their tests, which this check did not run |
| Time: P57, P59 to P65, P157, P204, P335 to P340 | Not judged | See below |
| Lost power and clocks (P17, P18), security, the console, TAP's details, and all that is not named here | Not checked | |

One hundred reads were left undecided, because a write in doubt that nothing settled could have changed them.

### Timeouts

In all, 6,012 calls timed out. The clients choose timeouts from 0.05 s upwards, to put writes in doubt. None of the 2,080 calls that allowed 20 s failed in the calm night or beside a rack and a machine.
Every cluster that lost no more than is promised was healthy at its night's end, though three rounds of the upgrade nights did not heal within their 25 s or the rest of the night.

Most back-ups that were made during a night ran out of their 20 s, with the release as well as the new build. At first no new back-up of an upgraded cluster had finished, which looked like a fault of the upgrade.
So the last two upgrade nights also made one with more time. They took 24 s for 38,018 segments and 53 s for 73,972, and both were restored exactly.

### Can the checker fail?

It caught 65 of the 66 lies that were planted in the calm night's record. The other one removed the acknowledgement of a load's first part. That part also had an attempt in doubt, so the falsified record was still a lawful one.
The lie about groups found no answer to falsify.

## What is broken

The manual says that a damaged or missing file of the ledger is made again from the other, and that a write which runs into damage mends it and goes on. There are two exceptions. Both refuse, and lose nothing.

**A ledger that is deleted under an open store is not made again by that process.** Its calls still failed after 24 s. They work again once any process opens the store.

```python
sky = skyweave.open("s")
sky.ingest("c", rows, key="a")
os.remove("s/ledger.sqlite")
sky.ingest("c", rows, key="b")  # OutcomeUnknown: ... moved, deleted or replaced since it was opened
skyweave.open("s")  # Mends it.
```

**Five bytes of SQLite's header are believed.** One bit at a time was flipped in a closed store of five batches, with seed 79206: 553 times in `ledger.sqlite`, which included every byte of its header, and 285 times in `ledger.spare`.
The store then gave the right rows, an old receipt and the next version 832 times. The other six flips were in byte 18, which makes SQLite take the file for read-only, and in bytes 60 to 63, which hold our format's number.
The messages say to check the disk's space or to upgrade Skyweave. The remedy that works is to move `ledger.sqlite` away.

```python
with open("s/ledger.sqlite", "r+b") as ledger:
    ledger.seek(62)
    ledger.write(b"\1")
skyweave.open("s")  # InvalidInput: ... is in format 257, not 1; upgrade Skyweave
```

Neither was fixed here, because each refusal is also a guard: against a store that has been replaced, and against a ledger of a newer release. Telling those from damage needs a rule, such as asking whether the spare is sound and of this format.

Twice in night 79202, a write that met damage during its commit was `OutcomeUnknown` with the advice to restore the ledger from a copy, though the store then mended it.
