# A part of a load that a drop had overtaken waited for a slow gateway until its timeout

**Found by** the independent audit, in night 909.

**How it showed.** In the script `part_beside_a_drop_waits_for_a_slow_gateway`, the link to one of five gateways turned slow while a part was sent over it, and its name was dropped. The call ended only at its timeout.

**Cause.** The other gateways refused the part, but cannot tell whether it was taken before the drop. So the client waited for the slow attempt, which might still bring a receipt, however long that took.

**Fix.** It waits for five seconds (`WAIT_AFTER_A_DROP`, in `client/src/sending.rs`). The script's call then ended after 5.4 s, and named the drop.

**Test.** `a_drop_ends_a_call_whose_slower_attempt_is_not_answered_soon`, beside it. The script was seen to fail without the fix, but this test was not run so. The older test beside it keeps its assertions, and now lets its slow attempt go on once the second has been refused, instead of once that has returned.

**Cost.** A receipt that would have come after those five seconds is now `OutcomeUnknown`.

**Independent check.** 48 parts were sent over a link that turned slow in one direction, for 2 to 30 s, while their catalog was dropped, and in about half of the cases begun again. 45 got a receipt, which agreed with the rows before and after the drop. Three ended after 5 s as `OutcomeUnknown` and named the drop, and their rows did not appear once the link was quick again.
