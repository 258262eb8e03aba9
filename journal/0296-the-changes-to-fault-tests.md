# Are the changed fault tests as strict as before?

An author may not approve their own change to a fault test. Someone else read these changes, from `8c88c29c` to `74587b0d`.
**No limit, timing or seed of a fault test was loosened.** One test was deleted with its design, and the table marks two gaps that the changes leave.

| test | change | verdict |
|---|---|---|
| `audit/rough/rivals.py` | The guest has `curate` in place of `ingest` | As strict. The guest must be able to write to another's catalog, or the `Denied` after its revocation would prove nothing. A rough night held with it |
| `cluster/test_match_tables.py` | The catalog is shared with the camera | As strict |
| the simulation | It has objects, a peak and four more planted bugs | Stricter. Objects have seeds of their own, and no count that the old seeds must reach was lowered. A flush's call is named `stage`, so the same ambushes meet it |
| the simulation's `tails.rs` | It counts one catalog's rows, and checks each batch's version too | Stricter |
| the simulation's `asked.rs` | `Keep::Both` is modelled as `Keep::Left` | Harmless, because no workload asks for it. So the simulation says nothing of outer matches |
| `a_group_of_several_batches_is_flushed_without_being_read_back` | Deleted | **Not replaced, but acceptable.** It destroyed every copy of a log segment, and saw the gateway flush it from memory. The nodes now flush, so those rows would be lost, which is beyond any promise. The test beside it still sees such a loss refused |
| `a_part_in_doubt_whose_catalog_is_dropped...` | It expects a receipt, where it expected `OutcomeUnknown` | As strict for the newly documented behaviour. **But the old ending still exists,** for a gateway that cannot tell, and no test was found that makes an ingest's client reach it on purpose |
| `test_a_receipt_has_the_batchs_pairs` | The timing may be `check` in place of `commit` | Slightly weaker, and rightly, since a second gateway may find the batch stored. The pairs are checked as before |
| `cli/cluster/passes.rs` | "No pass" became an empty pass in the list of calls | Nearly as strict. A call with no header is still tried once. The list lacks the new `read_logs`, which the code does refuse to a sender |
| `security/connections.rs` | The test builds the caller's TLS settings itself | **Weaker.** `only_a_node_can_answer_as_a_node` no longer tries the settings that a gateway really uses for plain frames. No test was found that offers such frames with no certificate |
| the sweep's test in `yielding.rs` | A sweep that has waited in vain does not wait again until a lull | As strict, for the newly documented behaviour |

The other changes add tests, or fields that new messages need.
