# A junk schema number stops the consumer

**Found by** an independent tester of the connectors.

**How it showed.** One message that began with a zero and a byte above 127 stopped the consumer at every start.

**Cause.** The number was read as unsigned. A registry answers such a number with a plain 404, which was taken for a wrong address.

**Fix.** The number is read as signed, and a negative one makes the message bad without a request.

**Test.** `test_a_number_that_no_schema_can_have_and_a_huge_field_make_a_message_bad` in [`test_troubles.py`](../../tests/kafka/test_troubles.py).

**Cost.** None.
