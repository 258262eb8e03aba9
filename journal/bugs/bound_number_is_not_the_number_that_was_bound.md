# A bound number chose other rows than its value

**Found by** an independent tester, in release 0.6.

**How it showed.** In Flight SQL, `Decimal('17.3')` dropped the 32-bit 17.3, and the double 2^62 was compared with ids as 4611686018427388000.

**Cause.** A decimal was written as a cast, which keeps its own type. A double was written in its shortest digits, and beside a long id a constant means just its digits.

**Fix.** A decimal is written as `DECIMAL(3, 1) '17.3'`, and a short one becomes a plain constant where it is compared. Elsewhere it stays a decimal. A double from 2^53 on is written as a product, which means its exact value.

**Test.** `test_a_bound_number_chooses_the_rows_that_its_value_does` in `tests/flight_sql/test_queries.py`, which fails on 0.6.

**Cost.** None.
