# The latest state as a type

## The problem
A gateway has two kinds of state: what it has read so far, and the latest. Only the latest may refuse a batch for good, or say who may see a table. Both were a `State`, and several bugs came from taking one for the other.

## The options
| option | why not |
|---|---|
| every function that can refuse takes the latest | The same checks let a visit in on a stale state, which spares it a call to the ledger |
| `Ledger::latest` gives the new type | The steward, the embedded store and every test would change, and none of them decides for a user |
| **`Gateway::latest` gives a `Latest`, which has the decisions on access** | chosen |

Nothing else can make a `Latest`. Clippy refuses `Catalogs::check_use` and `Catalogs::is_visible` anywhere else, with one marked exception that can only let a batch in. A `Latest` can be read as a `State`, but not the other way round.

## Every use of `known()` in the gateway
| where | why a stale state will do |
|---|---|
| flushing, filing, turns, debt, leases, placing, metrics | They refuse nothing for good, and the ledger judges what they propose |
| letting a batch in, fitting it, its era, its columns' room, its quota | A refusal is judged again on the latest state |
| planning a direct visit | After a refusal, the client has the batch relayed |
| a repeat, a verdict, a page of history, a save | The same call has just read the latest state, or had an entry applied |
| a result's origin and digest | They never change, and a mismatch is judged again |
| the overview, a receipt's tables, the room for records | [These were wrong](bugs/three_more_decisions_on_a_stale_state.md) |
