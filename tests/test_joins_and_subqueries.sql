-- Statements over the catalogs a and b and the upload c, with a blank line before each.

-- A projection over a filter over a join keeps its columns apart.
SELECT b.ra, b.dec, b.n, a.band, b.mag - a.mag FROM a RIGHT JOIN b ON a.id = b.id
WHERE coalesce(a.dec, a.ra) < 0.3

SELECT a.id, a.mag, CASE WHEN a.mag <= c.mag THEN nullif(c.band, 'r') END, a.n
FROM a FULL JOIN c ON a.n = c.n WHERE NOT (a.id < 5 OR (c.n IS DISTINCT FROM 3))

-- A condition stays with its own side's column.
SELECT c.mag FROM a RIGHT JOIN c ON a.id = c.id WHERE c.id < 50 AND a.mag IS NULL

SELECT c.dec, c.n FROM b FULL JOIN c ON b.n = c.id WHERE c.dec < 0.3 AND (c.ra < 0 OR b.n IS NULL)

-- Each key has its own view of nulls.
SELECT a.id FROM a JOIN c ON (a.band IS NOT DISTINCT FROM c.band) JOIN b ON a.id = b.id

SELECT c.band FROM c JOIN a ON c.n = a.n JOIN b ON (a.band IS NOT DISTINCT FROM b.band)

SELECT a.id, b.id FROM a JOIN b ON (a.band IS NOT DISTINCT FROM b.band) WHERE a.n = b.n

SELECT a.id, b.id FROM a LEFT JOIN b ON (a.band IS NOT DISTINCT FROM b.band) WHERE a.n = b.n

-- IN has three values, wherever it stands.
SELECT id FROM a WHERE n NOT IN (SELECT n FROM b WHERE b.band = a.band)

SELECT id FROM a WHERE n NOT IN (SELECT n FROM b WHERE distance(a.ra, a.dec, b.ra, b.dec) < 0.015)

SELECT id FROM a WHERE band NOT IN (SELECT band FROM b WHERE n < 3 OR band IS NULL) OR n = 4

SELECT id FROM a WHERE NOT (n IN (SELECT n FROM c WHERE n > 5) AND mag > 20)

SELECT id FROM a WHERE n NOT IN (SELECT n FROM c WHERE n > 5)

SELECT id FROM a WHERE n NOT IN (SELECT n FROM c WHERE n > 99)

SELECT id FROM a WHERE 99 NOT IN (SELECT n FROM b)

SELECT id FROM a WHERE nullif(id, 7) NOT IN (SELECT id FROM c)

SELECT id, n IN (SELECT n FROM c), n NOT IN (SELECT DISTINCT n FROM b WHERE b.mag < a.mag - 6) FROM a

SELECT id FROM a WHERE (n IN (SELECT n FROM b WHERE b.band = a.band)) IS NULL

SELECT n IN (SELECT n FROM c) AS known, count(*) FROM a GROUP BY 1

SELECT n FROM a GROUP BY n HAVING count(*) IN (SELECT n FROM c)

SELECT id FROM a WHERE n IN (SELECT n FROM b WHERE id NOT IN (SELECT id FROM c) AND b.band = a.band)

-- So have ANY and ALL, also over the outer query's own table.
SELECT id FROM a WHERE mag > ANY (SELECT mag FROM a WHERE n = 3)

SELECT id FROM a WHERE mag >= ALL (SELECT mag FROM b WHERE b.n = a.n)

SELECT id, n <> ALL (SELECT n FROM c), mag < ANY (SELECT mag FROM b WHERE b.n = a.n) FROM a

-- EXISTS may be selected.
SELECT id, EXISTS (SELECT 1 FROM b WHERE distance(a.ra, a.dec, b.ra, b.dec) < 0.005) FROM a

SELECT id, NOT EXISTS (SELECT * FROM b WHERE b.n = a.n LIMIT 1), EXISTS (SELECT 1 FROM c WHERE n > 99) FROM a

SELECT count(*) FILTER (WHERE EXISTS (SELECT 1 FROM b WHERE a.n > 5)) FROM a

SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b JOIN c ON b.n = c.n WHERE b.id = a.id OR c.id = a.id)

-- An aggregate of no rows still has a value.
SELECT id, (SELECT count(*) FROM b WHERE b.id = a.n), (SELECT max(mag) - a.mag FROM b WHERE b.n = a.n) FROM a

SELECT id, (SELECT count(*) FROM b WHERE b.n = a.n HAVING count(*) < 2) FROM a

SELECT id, (SELECT coalesce(sum(id), -1) FROM b WHERE b.n + 1 = a.id AND a.mag > 18) FROM a

SELECT id, (SELECT count(*) FROM b WHERE a.n > 5) FROM a

SELECT id FROM a WHERE mag < (SELECT avg(mag) FROM b WHERE b.band = a.band)

SELECT band, n FROM a INTERSECT SELECT band, n FROM b EXCEPT SELECT band, n FROM c

-- The keys of a group are not unique after a join.
SELECT k FROM (
  SELECT g.band AS k, c.n, sum(DISTINCT g.total) FROM (SELECT band, count(*) AS total FROM a GROUP BY 1) g
  CROSS JOIN c GROUP BY 1, 2)

SELECT DISTINCT g.n FROM c CROSS JOIN (SELECT n, max(id) FROM b GROUP BY n) g GROUP BY g.n, c.band

SELECT n, count(*) OVER (ORDER BY n) FROM (
  SELECT g.n, c.band FROM c CROSS JOIN (SELECT n FROM b GROUP BY n) g GROUP BY g.n, c.band)

WITH t AS (SELECT g.n, c.band FROM c CROSS JOIN (SELECT n FROM b GROUP BY n) g GROUP BY g.n, c.band)
SELECT n, count(*) FROM t GROUP BY n

-- An equality of three tables is kept.
SELECT a.id, b.id, c.id FROM a CROSS JOIN b JOIN c ON a.n + b.n = c.n AND a.band = c.band

-- A filtered count of a count that is known beforehand.
SELECT count(*) FILTER (WHERE found >= 0) FROM (SELECT count(*) AS found FROM a WHERE 1 = 0) t

-- A bare column of a USING is that of its own join, wherever it stands.
SELECT n, a.id, b.id FROM a JOIN b USING (n) WHERE n > 2 AND a.id > n

SELECT n + 1, count(*) FROM a x JOIN b USING (n, band) WHERE band <> 'g' GROUP BY n HAVING n < 11

SELECT n, c.id FROM (SELECT n FROM a) t JOIN b USING (n) JOIN c USING (n) WHERE n < 6

SELECT a.id + 100 AS n FROM a JOIN b USING (n) WHERE n < 4

SELECT id FROM c WHERE EXISTS (SELECT 1 FROM a JOIN b USING (n) WHERE n > 6 AND a.id = c.id + 1)

SELECT id FROM c WHERE id IN (SELECT n FROM a JOIN b USING (n))

SELECT id FROM c WHERE id IN (SELECT id FROM (SELECT id FROM a JOIN b USING (id)) t)

SELECT a.id FROM a JOIN b USING (n) WHERE n IN (SELECT n FROM c WHERE n > 3)

-- IS takes all of the test before it.
SELECT id FROM a WHERE (n > 2) IS DISTINCT FROM (mag > 20) IS FALSE AND id > 3

-- These two words are tests, unless an AS comes first.
SELECT id, n + 1 ISNULL, band notnull, n AS notnull FROM a

-- Near what is refused.
SELECT * FROM (SELECT id FROM a ORDER BY mag) ORDER BY id LIMIT 5

SELECT * FROM (SELECT id FROM a ORDER BY id DESC LIMIT 20) LIMIT 5

(SELECT id FROM a ORDER BY id DESC) LIMIT 5

SELECT lag(n, 2) OVER (ORDER BY id), lead(n, -1, 0) OVER (ORDER BY id), n | 1 | (id & 2) FROM a

SELECT (NOT EXISTS (SELECT 1 FROM b)) IS NULL, -9223372036854775808 < 18446744073709551615,
  CAST(DATE '2020-01-01' + INTERVAL '48 hours' AS DATE),
  CAST(DATE '2020-01-01' AS TIMESTAMP) + INTERVAL '12 hours'

-- An outer column that has no table is not the subquery's column of the same name.
SELECT id FROM (SELECT id FROM a UNION ALL SELECT id FROM c) WHERE id IN (SELECT id FROM b)

SELECT id FROM (SELECT id FROM a UNION ALL SELECT id FROM c) WHERE id NOT IN (SELECT id FROM b)

SELECT v, v IN (SELECT n + 1 AS v FROM c) FROM (SELECT n + 1 AS v FROM a)

SELECT v FROM (SELECT id + 1 AS v FROM a) WHERE v < ALL (SELECT id + 1 AS v FROM c WHERE id > 20)

SELECT band FROM a GROUP BY band HAVING avg(id) >= ALL (SELECT avg(id) FROM a GROUP BY band)

SELECT band FROM a GROUP BY band HAVING count(*) > ANY (SELECT count(*) FROM a GROUP BY band)

SELECT band FROM a GROUP BY band HAVING max(id) IN (SELECT max(id) FROM a)

-- Two matches that differ only in their radius are two tables.
SELECT (SELECT count(*) FROM a JOIN b ON distance(a.ra, a.dec, b.ra, b.dec) <= 0.005) AS near,
  (SELECT count(*) FROM a JOIN b ON distance(a.ra, a.dec, b.ra, b.dec) <= 0.105) AS far

-- A left join's shared column is the left table's, even where the right has no row.
SELECT * FROM b LEFT JOIN a USING (id)

SELECT id, a.id, a.* FROM b LEFT JOIN a USING (id) WHERE id > 20

SELECT * FROM c LEFT JOIN b USING (id) LEFT JOIN a USING (id) ORDER BY id LIMIT 7

SELECT n, count(a.n) FROM c LEFT OUTER JOIN a USING (n, band) GROUP BY n HAVING n > 1

SELECT * FROM (SELECT id, n FROM c) NATURAL LEFT JOIN (SELECT id, mag FROM b)

SELECT id FROM c LEFT JOIN (SELECT id FROM b) b USING (id) WHERE b.id IS NULL

SELECT * FROM a LEFT JOIN (c LEFT JOIN b USING (id)) USING (id)

-- With ALL, each copy of a row counts.
SELECT band FROM a EXCEPT ALL SELECT band FROM c

SELECT band FROM a INTERSECT ALL SELECT band FROM b

SELECT n, band FROM a EXCEPT ALL SELECT n, band FROM a WHERE id < 30

SELECT n FROM a EXCEPT ALL SELECT id FROM b EXCEPT ALL SELECT n FROM c

SELECT DISTINCT mag FROM a INTERSECT ALL SELECT mag FROM b

SELECT band FROM a EXCEPT ALL (SELECT band FROM b INTERSECT ALL SELECT band FROM c) ORDER BY band LIMIT 20

SELECT count(*) FROM (SELECT dec FROM a EXCEPT ALL SELECT dec FROM b) AS q
