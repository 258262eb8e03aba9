# Only the ledger's record settles a call

## The problem
A client tries a write again when an answer is lost. It took the last attempt's error for the fate of the whole call whenever that error was of a kind that seemed to hold for every attempt:
`NotFound` for a batch or a retraction, `outdated` for a save. Each such rule was true of the ledger when it was written. Grants and renames then made them false, and testers found stored batches and tables whose callers were told otherwise.

## The options
| option | why not |
|---|---|
| every refusal after a lost answer is `OutcomeUnknown` | It is true, but a mistyped catalog beside one slow gateway would never be `NotFound`, which is promised |
| the gateway looks the call up before it checks grants | It is needed, and is not enough: an attempt that is held up on its link can land after the table has been shared again |
| judge every grant, quota and name as of the call's version | Each new reason for refusing would need its own proof, which is how the bugs came about |
| **close the call in the ledger, and then look it up** | chosen |

Every attempt at a batch, a save or a change carries its call's number. If a refusal would end a call that has an attempt in doubt, the client asks a gateway to `settle` it.
The gateway appends an entry that voids all later attempts with that number, and then reports whether one was applied before it. The kind of the refusal no longer matters.
This replaced the three rules above, the list of changes that may be undone, and the five seconds for which a refusal of bad input waited for a slower gateway. The unit test of that wait went with it.

## What it costs
A call that meets both a fault and a refusal takes one more round trip and one more entry. No other call does. Checkpoints keep up to 16,384 closed calls. The oldest gives way once it is a day old, and all calls as of its version or an earlier one then count as closed.
If the list is full of younger ones, a caller stays in doubt. So does one whose gateway no longer has the record, which covers the last 65,536 calls since the checkpoint that it started from.

## What we guessed wrong
We first looked a change up only after a refusal. The test showed that a share which is tried again can succeed with the version of somebody else's later share. So a change is looked up first.

## What is left
`outdated` and `overtaken` are still marks at the start of a message. For a batch, `outdated` still clears a doubt without an entry, because the drop or the new catalog behind it has already voided every attempt.

**Independent check.** A tester who did not write these changes found six faults in them, which are mended: [a conflict that could not be settled](bugs/unsettled_conflict_still_lands.md), [an idle sender left in doubt](bugs/idle_senders_refusal_becomes_outcome_unknown.md),
[a starved drop](bugs/drop_starves_beside_loads_in_parts.md), [a group's share of a quota](bugs/small_batches_pass_the_quota_manyfold.md), [advice to a follower](bugs/follower_is_advised_to_skip_a_batch.md) and [a refused stream](bugs/embedded_stream_fails_beside_a_first_epoch.md). Nobody has yet tried to break those mends.
