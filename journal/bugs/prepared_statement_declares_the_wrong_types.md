# A prepared statement declared other types than its rows had

**Found by** an independent tester of the connectors.

**How it showed.** `SELECT id * ?` was declared as an integer, and with 1.5 gave doubles.

**Cause.** The statement is planned with a null for each parameter, and that schema was always given out.

**Fix.** It is given out only if every parameter stands where it can only choose rows. Otherwise its columns have the null type, which says that a type is not known.

**Test.** `test_a_prepared_statement_declares_no_type_that_a_parameter_could_change`, in `tests/flight_sql/test_queries.py`. It fails on 5727d02d.

**Cost.** Such a statement's types are known only once it runs.

**A regression.** The first fix gave no schema at all. By its source, Arrow's JDBC driver takes a statement with no columns for an update (`ArrowFlightMetaImpl.newSignature`), so the columns are declared again. We could not run that driver.

**Independent check.** The first fix also withheld the schema for a parameter in an `ON`, as in the manual's example, and took `AS limit` for a clause. Both are mended.
