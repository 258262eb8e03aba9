# Old formats are read once, by a frozen copy of the ledger

## The problem

A verdict is not stored. It is worked out again whenever the log is replayed, so an old entry has to meet the rules of its own time.
Until release 0.5 the live ledger kept all those rules. `Rules::OfFormat11` was tested in nine files, an entry without `Since` around it stood
for format 9 in four more places, and three variants of `Entry` existed only to be read. Checkpoints carried three of the state's fields in a tuple
behind it, so that the bytes before them stayed as format 11 had them. Every change to a rule had to add another such branch, and one
that forgot to would void batches that had been acknowledged.

Yet those rules are needed just once in a store's life: for the entries after its last old checkpoint.

## The options

| option | why, or why not |
|---|---|
| Go on branching in `State::apply` | It is what made each change risky. |
| Have the old release write a last checkpoint, as TigerBeetle does | Release 0.5 has no such command, and a store that was killed has no clean end. |
| Upgrade only through a back-up | It copies every row, and loses unfinished loads. |
| Store each verdict in the log | The proposer does not know it. It would take a second entry for each batch. |
| **Keep a frozen copy of the old state machine** | It costs lines, but nobody has to read or change them. |

## The frozen copy

`crates/upgrade/src/frozen` is the ledger of commit 1bbd0934, with everything taken out that the compiler showed a replay not to reach.
That left 6,200 of its 9,500 lines. Its refusals became one value, `Void`, because a replay has nobody to tell why. So it does not depend
on the crate of errors either, whose verdicts are about to become types.

To check that the trimming changed nothing, the old simulation wrote out the logs of 64 seeds, with each verdict and its last checkpoint.
They had groups, objects, queues for turns, filings, overtaken entries and clusters of 40 nodes. The frozen copy gave all the same verdicts and states.
Three of those logs are kept as a test. Other tests pin the encodings and the few functions that the copy borrows from `sky` and `store`.

**The conversion goes by the names of fields.** The old state is written with its field names, and read as today's type. The first plan was a `From`
for each of some forty types, which would have made every private field of the ledger public, and needed an edit for each new one.
Now a new field with a default needs nothing, and one that must be worked out needs a line. The risk is a renamed field, which would silently
take its default. A test converts there and back to catch that. Back-ups are converted in the same way, from JSON to JSON.

## The steps

`UpgradingLog` stands between a `Ledger` and its log, so the imports run from `upgrade` to `ledger`, and the ledger knows no old format.

- **Reading writes nothing.** The old beginning of the log is shown as one new checkpoint.
- **The first write** appends a marker, replays up to it, stores the result as a checkpoint, and only then goes ahead.

The design review had the marker appended on opening. Waiting for the first write is simpler. A store that cannot be written needs no rule of its own.
And the embedded store decides only after reading its ledger whether that belongs to its segments, so a marker on opening would have
changed ledgers that were then refused.

The marker is an ordinary entry that does nothing, and any entry of the new format would serve. So it does not matter how many processes append one,
or that an append was in doubt. The old part of the log ends at the first.

## What we had not foreseen

- **An old process can still append after the marker,** because the log takes any entry. It then fails to read as far as its own entry, so it can
  only tell its caller that the outcome is unknown. Such entries are void. But a reader that may not write must go on following an old writer,
  whose entries do count. So whether an old entry counts depends on whether a marker came before it, and when that is not known the log is read again from its start.
- **A damaged byte can make a new entry look old,** or the other way round. An entry is therefore called old or new only if its checksum holds.
- **A checkpoint needs a marker too.** Otherwise an old process that was following would never see it, and would go on acknowledging batches after it.
