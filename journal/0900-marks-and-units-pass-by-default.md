# Marks and units pass by default

## The problem

Two families of wrong answers had each been patched three times: [positions that lose their marks](bugs/copies_lose_what_a_position_means.md), and [units that meet unchecked](bugs/some_units_are_compared_unchecked.md).
Both had the same shape. A list said which operations *keep* a mark or a unit, and which units are *known*, and whatever was not on the list passed. So every check found the next thing that was missing from a list.

We turned the defaults round. What is missing from a list is now refused with a remedy, and the lists only make refusals rarer.

## Marks

| option | verdict |
|---|---|
| Put more functions on the list that `labels_behind` followed | It followed only the first column, only for the sky's functions, and never labelled the answer |
| Refuse any expression over a marked column | `SELECT avg(mag)` of an FK4 table would be refused, for a table's frame marks all its columns |
| **Carry the marks up through the plan, and put them on the answer's columns** | Chosen. It rides on the walk that already checks units, and `labels_behind` is gone |

A frame passes through everything. A doubt about hours or radians passes through everything but a function such as `sin`, and constant factors are multiplied up on the way. So `ra * 360 / 24` ends it, and `(a + b) / 2` does not.
`1 * x` was already the documented way to vouch for a column, and it now ends any mark.

Three things needed care.

- A remark marks every column of its table. So in `15 * ra + offset` the offset would bring the doubt back. In a sum or a product, only the first operand's table-wide remarks count.
- In a `UNION` of hours with degrees, the rows in degrees would rule the doubt out when the answer is matched. Such a column gets the same verdict as a folder of mixed files.
- What a name says, as in `RA_hours` or `glon`, becomes a doubt when the name is lost. We first meant to put it in the description, which every format keeps. But then `avg(h)` of an H magnitude would have been described as speaking of hours.

A writer used to look for the position by the usual names alone. It now takes every pair that a reader could find or be told of, and any neighbouring floats if no pair is named.
The price is a comment on the CSV of two bare floats from a table that is in doubt.

## Units

| option | verdict |
|---|---|
| Refuse any two sides of different dimensions | `4.74 * pm / parallax < v` and `g < 20 - 2 * sep` are everyday cuts |
| Let any constant excuse them | `mass > 3 * other` would pass for a spelling that we do not know |
| **A constant excuses known dimensions. Beside an unknown unit it must not look like a multiple** | Chosen |

A function that has no rule of its own now wraps its argument, so `exp(a) > exp(d)` compares the units inside. A logarithm also has a slope, and a constant that is added to it counts as a factor.
That lets `8.9 - 2.5 * log10(jy)` meet `23.9 - 2.5 * log10(ujy)`, while the same without zero points is refused. A column in `[solMass]` is such a logarithm from the start.

`a * a > d * d` had passed because a parsec is counted as a length over an angle, and only its first power was turned back into a length.

Refusing by default needed four allowances, each for a common query: magnitudes meet surface brightnesses, powers of one unit meet as in `sqrt(counts + noise * noise)`, `Jy/beam` meets `Jy`, and a conversion may have 4π folded in.
A conversion may also be 6% out, since people write that Jupiter has 300 Earth masses.

## What no rule can see

A column with no unit, or a constant that is not a round multiple, may carry any unit. So `mass * share > other` passes beside an unknown unit, and so does a wrong constant.

## Two leads

- **A late comment in a large ECSV file** was refused if it would have marked any column, even the ids. Now it must matter to a column that is read. An ingest of a table with bare floats is still refused, since any of those may be named as an error.
- **A pyarrow dataset over a lake** did give deleted rows. Its files now pass the same judge as a folder's. On another file system only pyarrow has the credentials, so there we look for a log and refuse if there is one.
