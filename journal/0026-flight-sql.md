# Flight SQL, and progress bars

## One port, two services

Our own calls are Flight exchanges of up to 1 GiB. tonic reads a unary message whole before it calls a
method, so a check inside each method would come after a stranger's gigabyte. The port therefore routes by
path. `DoExchange` goes where it did. Every other method is behind one check of the token, and takes 4 MiB.
Nodes' ports did not change. `arrow-flight`'s `FlightSqlService` was not used: it cannot answer `GetSchema`,
and it lists transactions among its actions whatever the server does.

## Nothing is remembered

A handle is the text, and a ticket is the text and a version. A handle has no version, or a prepared
statement would never see a new visit. Neither is signed, for a forged one is only more SQL. The price is
that a prepared statement is planned four times: to prepare it, to pin it, for its columns and to run it.

## Parameters become literals

The planner needs a radius or a region as a constant, so values go into the text.

- sqlparser can print a string, but takes `''` and `\'` to be escaped already. With it, the test of 200
  random strings ended in "Unexpected EOF while in a multi-line comment": a value had left its quotes. We
  double every quote.
- The first version found placeholders with the generic dialect, but the planner has its own. If the two
  disagreed on where a comment ends, a value could land inside a string. Now both use one tokenizer.
- It also put every literal in brackets. The planner allows long lists and long coverage maps only as bare
  constants, so literals now go between spaces, and only negative numbers in brackets.
- `CAST(... AS TIMESTAMP)` of a time with a zone matched no row of a column in Santiago's zone. Such a time
  is now a bare string, which takes the column's type.

The types of parameters are not inferred, and are declared as null.

## Cutting batches

Flight's encoder cuts a batch into equal numbers of rows. Told to keep to 2 MiB, it sent 10,000,609 bytes
in one message when 100 long rows were neighbours, and the driver refused it. We halve until a slice fits.

## Deadlines

tonic keeps `grpc-timeout` only until a reply begins. The first version raced the stream against a timer,
which is never polled while the client does not read. The time left now goes in the run, and the gateway
ends it as it does any other. A deadline that passes before the reply begins is still tonic's to report.

## What it costs

On six local nodes and a busy machine, three times each, 36 million pairs took 1.6 to 1.8 s through ADBC and
1.1 to 2.1 s through `sky.sql`. A query for one row took 29 to 37 ms, against 16 to 32.

## Bars

A notebook gets one output, updated in place and emptied at the end. Clearing the cell would take its other
output too. The tests on a real terminal found two faults. A slow reader of `batches()` saw no bar, because
progress was shown only between replies. And Ctrl-C just after the first drawing left the bar standing.

## Not tried

The JDBC driver. Its login, the token as a password, is tested through ADBC.
