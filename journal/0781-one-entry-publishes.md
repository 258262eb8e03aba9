# One entry publishes, and verdicts are types

## The problem

Three entries made batches visible: `Commit`, `Group` and `Associate`. Each had its own order of checks, its own way to return verdicts, and its own loop in the gateway for trying again.
A group's verdicts came back through a table in the state, and an association's were worked out by subtracting from the last version. Every batch of a group repeated its catalog's name, its target and its epoch.

About ten places chose what to do by comparing an error with a freshly formatted one, or by a prefix of its message. Adding context to an error hid two of those prefixes.

## The entry

`Publish` names the catalog, the columns and the staging once. Its rows are either one batch's own segments or a log segment, and it may bring new objects.
The ledger judges its batches in order with one function, and each gets a `Verdict`: stored, a repeat, or refused. The proposer gets those as the entry's `Outcome`.

One rule replaced the three ways of being void. **An entry is void if all its batches have the same refusal, or if any needs its copies confirmed again.** So a lone batch is a group of one, and its refusal lets its staged rows be deleted at once, as before.
Two things changed with that:

- A group of repeats whose copies are doubted now gets its versions. It used to be void, and was copied again for nothing.
- Copies are confirmed again only if the ledger says that they are what was stale. Any passing refusal used to do, if the copies also happened to be doubted.

The gateway has one loop that fits a batch and publishes it, whichever way its rows go. A group with objects is the same group with one step before its staging.

## What a follower pays

`cargo run --release -p skyweave-ledger --example following` decodes and applies a camera's groups, with four matches and a new object for each batch. These are single runs on a busy machine.

| batches in a group | catalogs | µs for a batch |
|--:|--:|--:|
| 32 | 5 | 7.6 |
| 8 | 5 | 9.3 |
| 32 | 22 | 6.1 |

We had expected the `Load` that is built for each batch, and the look-ups of names, to be most of it. By instruction counts they are about a quarter and a fifth of applying. The largest part is the batch's own record,
in three persistent maps, and that is work for each batch whatever the entry looks like. So we did not add a second, quicker path for plain batches, which would have been one more place for the rules to differ.
At 12,000 batches a second a gateway would spend a tenth of its core on this. One record for each group is the next step, if that ever binds.

## Causes

`Error::Unavailable` now holds a `Cause` beside its message: overloaded, outdated, overtaken, internal, or what was stale. It travels with the error, and the messages are as they were.

We weighed three shapes. A new variant of `Error` would have been missed, silently, by each of the 54 patterns that match `Unavailable`. A cause on every variant would have changed some 400 lines that build errors.
Only `Unavailable` asks its caller to choose how to go on, so only it got one, and each line that builds it changed by a letter.

## What is still not one

- **A direct visit has its own admission.** It has no heading and no rows, and its usual answer to anything odd is "relay it", so it shares only the checks of names.
- **There are still three ways to copy rows:** the nodes' chain for a direct visit, one node passing a log segment on, and the gateway sending to each. Where log segments lie is about to change, and they should be joined then.
- **A lone batch's receipt and a group's are found by different short cuts,** for the same reason.
- **Four decisions still compare messages:** a statement's lack of memory, the row that a bad value was in, the name of a match that must be kept private, and a client's test of whether rows came while it looked at an empty catalog.
