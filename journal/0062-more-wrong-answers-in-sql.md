# More wrong answers in SQL

A tester found nine statements that were answered wrongly without an error. Four of the fixes needed a decision.

## A WITH table that is named twice

DataFusion copies such a table to each place that names it. The nodes answer in no fixed order, so two copies of a `LIMIT` or of an
average of floats could differ, and "the field with the greatest mean" sometimes had no row.

- **Refuse it.** That is the least code, but astronomers write this often, and rightly.
- **Keep every WITH table that is named twice,** as PostgreSQL does. A filtered catalog that is matched with itself would then pass
  through the gateway's memory, where today it stays on the nodes.
- **Keep any part of the plan that occurs twice and could vary.** Chosen. Parts are found by comparing plans, so this needs no knowledge
  of `WITH`. It also covers the three readings of a `NOT IN`, and `HAVING avg(x) >= ALL (SELECT avg(x) ...)`, where the author
  wrote the same aggregate twice. The rows are charged to the statement's memory pool.

The price is that conditions and choices of columns from outside are not pushed into a kept part.

Reading how DataFusion compares plans showed a tenth wrong answer. It compares tables by name, and every match was called `match`. So two
subqueries that counted the pairs within different radii both gave the first count. Each match now has its own name.

## Types that are too narrow

A time in seconds plus 7.5 seconds, and the `ceil` of 99.99, need a wider type than their operand has. Casting the operand before
DataFusion settles the types is unsafe, because until then a `UNION` claims the type of its first side. Casting afterwards is too late,
because the operations above have been given casts to the narrow type. So a short rule of our own now walks the plan, and calls
DataFusion's coercion for one operation at a time. The same walk decides the labels of a `UNION` column by column, which replaced a rule
that removed a mixed unit from every column of the answer.

## Times without a zone

Arrow reads such a time as local when it meets a column that has a zone, but a cast the other way gives UTC. By the time that the two
meet, a `TIMESTAMP` constant has lost its offset, so local time cannot be made right. Every time without a zone is now in UTC. That changes
the meaning of a plain string without an offset, which used to be local. Otherwise it would disagree with the same text after `TIMESTAMP`.

## A radius of 1/3600

Refusing every quotient of constants that has a remainder would be simplest, but `7 / 2` is valid SQL whose meaning is documented.
So a quotient is refused where it is used as an angle, or where it comes to 0 and its divisor is a multiple of 60. ADQL still refuses
every quotient of constants that comes to 0. The check now looks at the typed plan instead of the text, so brackets and products cannot hide one.
