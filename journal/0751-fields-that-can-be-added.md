# Fields that can be added

## The problem

Entries, checkpoints and messages were written by `postcard`, which writes a struct's fields one after another with nothing around them.
A reader cannot tell where a struct ends unless it knows all its fields. So no field could be added. Each became a variant that wrapped the old
entry, until `Entry` had 27 variants, and any change to a message raised the protocol's number, which had reached 21. Every upgrade stopped the
whole cluster and all its clients.

We wanted an older build to pass over a field that it does not know, and a newer one to give a default to a field that is absent. The leader's link
carries every entry to every gateway, so an entry was not to grow by more than about a tenth. Every gateway decodes every entry, too.

## The candidates

They were timed on copies of the ledger's types, filled as a camera's night fills them: a group of 24 batches, a large visit of 200 segments, and a checkpoint of
300,000 segments. "Packed" means that the five smallest types, such as a holder or a range of versions, are written as plain tuples.
Each time is the best of seven on a machine that was busy with other work, so only large differences mean anything.

| encoding | group: bytes | write, read (µs) | visit: bytes | write, read (µs) | checkpoint: MB | write, read (ms) |
|---|--:|--:|--:|--:|--:|--:|
| `postcard`, as before | 3,378 | 5, 11 | 9,394 | 19, 21 | 15.1 | 24, 43 |
| `postbag` 1.1, slim | +9% | 39, 104 | +26% | 180, 353 | +24% | 266, 735 |
| `postbag`, slim and packed | +6% | 33, 95 | +4% | 106, 217 | +4% | 129, 408 |
| `postbag`, by names and packed | +156% | 76, 169 | +158% | 214, 419 | +145% | 195, 697 |
| `minicbor` 2.3, numbered fields | +16% | 14, 19 | +26% | 53, 46 | +31% | 50, 48 |
| `rmp-serde` 1.3, arrays | +16% | 10, 20 | +25% | 44, 38 | +30% | 39, 53 |
| `rmp-serde`, by names and packed | +156% | 17, 33 | +161% | 58, 69 | +155% | 54, 73 |
| `ciborium` 0.2, packed | +156% | 18, 82 | +164% | 68, 257 | +159% | 80, 371 |
| frames around `postcard` | +5% | 7, 19 | +13% | 30, 32 | +12% | 51, 58 |
| **frames, packed** | **+3%** | **7, 17** | **+2%** | **26, 28** | **+2%** | **39, 49** |

- **`postbag` was the first choice.** It is a fork of `postcard` for just this purpose, needs no change to any type, and its bytes are within the limit.
  But it takes nine or ten times as long to read. It gives each struct a buffer of its own, and each byte passes through a layer for each struct around it.
  That would be 4 µs for each batch on every gateway. It still does the one job where time does not matter, [converting an old state by names](0750-old-formats-are-read-once.md).
- **`minicbor` is quick, and has true tags.** But CBOR's integers come in 1, 2, 3, 5 or 9 bytes, and ours are mostly just too large for 3. It was not tried
  with packed leaves, which would have needed a codec by hand for each. It also needs its own derive on every type of every message, beside serde's, which back-ups need.
- **MessagePack's arrays** are refused by `rmp-serde` if they have a further element, so they do not solve the problem.
- **Protocol Buffers** were not timed. They would need a second set of types, and a conversion for each.

## The choice

No library met both limits, so `crates/encoding` puts a length before the fields of each struct and variant, and leaves everything else to `postcard`.
That is about 400 lines, most of them serde's list of methods. A field's tag is its place in the frame. So fields can be added at the end, but never removed or moved.
True tags would allow that too, for a byte or two with each field instead of each struct. A release must not remove a field that the one before it
needs anyway, and a dead `Option` costs one byte.

A type is packed by `#[serde(rename = "packed")]`, which JSON ignores. So back-ups are spelt as they were, and `store` needs no new import.

With the real types, every entry and note of 67 tests on clusters and stores was written both ways. These are the means, in bytes, without the rows that travel beside a note:

| | `postcard` | frames |
|---|--:|--:|
| a group's entry | 385 | 402 |
| an entry with objects | 567 | 588 |
| a large visit's entry | 1,155 | 1,186 |
| a checkpoint | 124,500 | 129,302 |
| the note that begins a batch | 165 | 172 |
| a delivery to a node | 1,262 | 1,270 |
| a group's request for its matches | 1,189 | 1,241 |
| a handover | 2,679 | 2,707 |
| a receipt | 329 | 333 |

So each grew by 1% to 5%. The entries were those from before `Publish`. By the first table, frames cost about 2 µs more for each kilobyte that is read. A whole night was not timed.

## The wire's version

The first byte of a note is still the protocol's number, but two processes now talk if their numbers differ by no more than one. A release that only adds
raises it by one, and any other by two, as this one did. A range in each message would say the same with another byte.

## The level

Passing over a field is safe for a message, but not for an entry whose verdict depends on it: two gateways would then disagree about what is stored.
So the state has a level, which an entry raises. A new rule applies only from its level on, and a build stops at a level that it does not have, before
it judges any entry by the wrong rules. It also refuses a level whose rules it has dropped. The level is the checkpoint's first field, and is read by itself,
because the rest may have variants that this build cannot read.

## What guards it

Each crate has a file of golden samples, each a value as JSON and as bytes. The test reads the bytes with today's types, and requires the same JSON with nothing but
fields added. The ledger's samples are a log, with each entry's verdict and a checkpoint of the end, so a rule that changes without a level fails too.
Tracing the types, as `serde-reflection` does, would need no samples. But it cannot make values of the types that check themselves, such as cells and schemas,
and it would know nothing of verdicts.

The samples were recorded a few commits before their test first ran. It named three of them, and was right each time: two replies had gained a field without a default, and one field had changed its type.

## What is still open

- Nothing raises the level yet but the upgrade's marker. The command for it, which must know every server's build, is still to come.
- A token that is narrowed to one question is bound to that question's bytes, which the gateway encodes again. If `Question` gains a field, such a token
  is refused between the two releases. The gateway should then check the bytes that it was sent.
- The link to the ledger's members keeps plain `postcard`, under a version of its own. It carries entries without looking inside them.
