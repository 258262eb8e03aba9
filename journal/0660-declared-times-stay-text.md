# Declared times stay text

**The problem.** A VOTable's times are text with a label. Three fixes had each cast that text to a timestamp in one more place, and each had left a place out or cut digits off.
Such a column may have both `9999-12-31` and nanoseconds, and no Arrow timestamp holds both.

| option | verdict |
|---|---|
| Convert the column when it is read | It was tried before. One odd value refuses a table whose query never uses it |
| Cast to nanoseconds | It refuses the year 9999, which stands for "still valid" in real tables |
| Cast to microseconds, and refuse finer digits | It refuses joins that 5727d02d answered rightly |
| **Never give it a type of time** | Chosen, and the only new one that was built |

The rule is in `query/src/declared_times.rs`, and has three parts.

- A comparison makes every operand a 128-bit count of nanoseconds. Conditions, the keys of joins and subqueries all call `compare_as_instants`, which far dates used already.
- Sorts, `min`, `max`, `greatest` and `least` use one spelling, whose letters are in the order of the times. A text that is no time stays as it is, so it never stops a sort.
- A value that is only chosen among declared times keeps the label, so that a later comparison knows it.

`GROUP BY` and `DISTINCT` still go by the letters, for otherwise they would change the text that they return. In a `coalesce` with real timestamps, the text takes their type.
