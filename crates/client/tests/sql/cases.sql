-- A case is a statement, after what its EXPLAIN must have or, with a `!`, must not have.
-- `in order` compares the order of the rows too, and only a case marked `empty` may have none.
-- `a~b` stands for `a.ra, a.dec, b.ra, b.dec`.

-- search a; estimated_rows=500; !on the nodes
SELECT * FROM a

-- keep left rows where; on the nodes: ProjectionExec; !FilterExec
SELECT id, mag - Gmag AS colour, upper(band) FROM a WHERE mag < 15 AND band IN ('g', 'r')

-- on the nodes: ProjectionExec
SELECT 1 FROM a

-- on the nodes: count
SELECT count(*), count(1) AS again FROM a WHERE mag IS NULL

-- on the nodes: AggregateExec: mode=Partial
SELECT band, count(*), count(mag), sum(mag), avg(mag), min(Gmag), max(band), median(mag),
count(DISTINCT Gmag), count(*) FILTER (WHERE mag > 15) AS faint FROM a GROUP BY band

-- on the nodes: AggregateExec: mode=Partial
SELECT count(*), sum(mag), min(band), round(stddev(mag), 6) FROM a WHERE mag > 99

-- on the nodes: AggregateExec: mode=Partial
SELECT band, mag, count(*) FROM a WHERE band = 'g' GROUP BY band, mag HAVING count(*) > 2

-- on the nodes: AggregateExec: mode=Partial
SELECT DISTINCT band, healpix(3, ra, dec) FROM b

-- on the nodes: SortExec: TopK(fetch=9); in order
SELECT id, mag FROM a ORDER BY mag DESC NULLS LAST, id LIMIT 7 OFFSET 2

-- in order
SELECT id, band FROM a ORDER BY band, id

-- on the nodes: LocalLimitExec: fetch=17
SELECT count(mag IS NULL) FROM (SELECT mag FROM a LIMIT 12 OFFSET 5)

SELECT id FROM a LIMIT 4294967297

SELECT id, rank() OVER (PARTITION BY band ORDER BY mag), count(*) OVER () FROM a

SELECT id FROM a WHERE mag < (SELECT avg(mag) FROM b)

SELECT id FROM a WHERE mag < 11 UNION ALL SELECT id FROM b WHERE mag < 11 EXCEPT SELECT id FROM c

SELECT substr(band, 1, 1), CAST(id AS VARCHAR), coalesce(band, 'none'), TRY_CAST(band AS INT) AS n,
CASE WHEN mag < 12 THEN 'bright' END FROM a WHERE band NOT LIKE 'g%' OR band IS NULL

-- in a region; !keep left rows
SELECT id FROM a WHERE in_cone(ra, dec, 0, 0, 5.0 / 3600)

-- in a region; !keep left rows
SELECT id FROM a WHERE distance(123, 90, ra, dec) < 5.0 / 3600

-- in a region; !keep left rows
SELECT id FROM a WHERE 4 >= separation_arcsec(ra, dec, 0, 0)

-- in a region
SELECT id FROM a WHERE in_box(ra, dec, 359.999, 0.001, -1, 1) AND in_cone(ra, dec, 0, 0.001, 0.002)

-- in a region
SELECT id FROM a WHERE in_polygon(ra, dec, 359, -1, 1, -1, 0, 0.001)

-- in a region
SELECT id FROM a WHERE in_moc(ra, dec, '0/0 1/17-19')

-- in a region
SELECT id FROM a WHERE healpix(0, ra, dec) = 4

-- in a region
SELECT id FROM a WHERE dec BETWEEN -31 AND 0 AND ra > 200

-- in a region
SELECT id FROM a WHERE ra <= 40 AND ra > -5

-- in a region
SELECT id FROM a WHERE dec >= 90

-- empty
SELECT id FROM a WHERE ra > 400

-- !in a region
SELECT id FROM a WHERE NOT in_cone(ra, dec, 0, 0, 1) OR in_cone(dec, dec, 0, 0, 0.001)

-- empty
SELECT id FROM a WHERE in_cone(ra, dec, NULL, 0, 1)

-- match a with b within 2 arcsec, pairs; !keep pairs
SELECT a.id, b.id, separation_arcsec(a~b) FROM a JOIN b ON separation_arcsec(a~b) <= 2

-- match a with b within 1.9999999999999998 arcsec; !keep pairs
SELECT * FROM a, b WHERE separation_arcsec(b~a) < 2

-- match a with b; !keep pairs; on the nodes: count
SELECT count(*) FROM a JOIN b ON 1.0 / 3600 > distance(a~b)

-- match a with b; !keep pairs
SELECT a.id, b.id FROM a JOIN b ON distance(a~b) * 3600 <= 3

-- match a with b; !keep pairs
SELECT a.id, b.id FROM a JOIN b ON in_cone(a~b, 1.0 / 3600)

-- match a with b within 0 arcsec
SELECT a.id, b.id FROM a JOIN b ON separation_arcsec(a~b) = 0

-- match a with b within 0 arcsec; empty
SELECT a.id, b.id FROM a JOIN b ON separation_arcsec(a~b) < 0

-- match c with a within 15 arcsec
SELECT a.id, c.id FROM a JOIN c ON separation_arcsec(a~c) BETWEEN 12 AND 15

-- match a with b; keep left rows; keep right rows; keep pairs
SELECT a.id, b.id FROM a JOIN b ON separation_arcsec(a~b) <= 3 AND a.band = b.band
WHERE a.mag < 18 AND b.Gmag > 5 AND abs(a.mag - b.mag) < 3

-- match a with a
SELECT a.id, b.id, b.mag FROM a JOIN a AS b ON separation_arcsec(a~b) <= 1

-- match b with a; in a region
SELECT a.id, b.id FROM a JOIN b ON separation_arcsec(a~b) <= 2 WHERE in_cone(b.ra, b.dec, 0, 0, 0.001)

-- match a with b; on the nodes: AggregateExec: mode=Partial
SELECT floor(separation_arcsec(a~b) * 2) AS bin, count(*) FROM a JOIN b ON separation_arcsec(a~b) <= 4 GROUP BY bin

-- match a with b; !fed
WITH one AS (SELECT id AS n, ra AS x, dec AS y, mag + 1 AS m FROM a WHERE band = 'g')
SELECT * FROM (SELECT n, m, b.id, separation_arcsec(x, y, b.ra, b.dec) AS s FROM one, b) WHERE s < 2 AND m < 19

-- match a with b; pairs and unmatched rows
SELECT a.id, b.id FROM a LEFT JOIN b ON separation_arcsec(a~b) <= 1 AND b.mag < 14 WHERE a.mag > 12

-- match a with b; pairs and unmatched rows; keep pairs
SELECT a.id, b.id FROM a LEFT JOIN b ON separation_arcsec(a~b) <= 1 AND a.mag < 14 AND a.band <> b.band

-- match b with a; pairs and unmatched rows; !in a region
SELECT a.id, b.id FROM a RIGHT JOIN b ON separation_arcsec(a~b) <= 1 AND in_cone(a.ra, a.dec, 0, 0, 0.001)

-- match a with b; !fed
SELECT a.id, b.one, b.known FROM a
LEFT JOIN (SELECT ra, dec, 1 AS one, coalesce(mag, 0) AS known FROM b) b ON separation_arcsec(a~b) < 1

-- match a with b; on the nodes: FilterExec
SELECT a.id FROM a LEFT JOIN b ON separation_arcsec(a~b) <= 1 WHERE b.id IS NULL

-- on the nodes: FilterExec
SELECT count(*) FROM (SELECT a.id FROM a LEFT JOIN b ON separation_arcsec(a~b) <= 1 WHERE b.id IS NULL LIMIT 5)

-- match a with b; , matched rows
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE separation_arcsec(a~b) <= 1 AND b.band = 'r')

-- match a with b; , unmatched rows
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE separation_arcsec(a~b) < 1)

-- match a with a; , unmatched rows; empty
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM a AS b WHERE separation_arcsec(a~b) < 1)

-- match a with a; , unmatched rows; keep pairs
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM a AS b WHERE separation_arcsec(a~b) < 12 AND b.mag < a.mag)

-- match a with b; marked rows
SELECT id FROM a WHERE mag < 11 OR EXISTS (SELECT 1 FROM b WHERE separation_arcsec(a~b) < 1)

-- match (fed rows) with c; match a with b
SELECT a.id, b.id, c.id, c.band FROM a JOIN b ON separation_arcsec(a~b) <= 1 JOIN c ON separation_arcsec(a~c) <= 2

-- match (fed rows) with c; match a with b
SELECT a.id, b.id, c.id FROM a LEFT JOIN b ON separation_arcsec(a~b) <= 1 LEFT JOIN c ON separation_arcsec(b~c) <= 2

-- match (fed rows) with a
SELECT n, x, id FROM a JOIN targets ON separation_arcsec(x, y, ra, dec) <= 2

-- match (fed rows) with a
SELECT n, x, id FROM targets LEFT JOIN a ON separation_arcsec(x, y, ra, dec) <= 2

-- match a with (fed rows)
SELECT id, n FROM a LEFT JOIN targets ON separation_arcsec(x, y, ra, dec) <= 30

-- match (fed rows) with a
SELECT n FROM targets WHERE NOT EXISTS (SELECT 1 FROM a WHERE separation_arcsec(x, y, ra, dec) <= 1)

-- match (fed rows) with (fed rows)
SELECT t.n, u.n FROM targets t JOIN targets u ON distance(t.x, t.y, u.x, u.y) <= 0.002

-- match (fed rows) with a
SELECT name, id FROM (VALUES ('seam', 0, 0), ('pole', 10, -90)) v (name, x, y) JOIN a ON distance(x, y, ra, dec) < 0.001

-- match (fed rows) with b
SELECT a.id, b.id FROM a JOIN b ON separation_arcsec(a.ra + a.mag / 36000, a.dec, b.ra, b.dec) < 1

-- match (fed rows) with b; empty
SELECT a.id, b.id FROM (SELECT ra, dec, max(id) AS id FROM a WHERE mag > 99 GROUP BY ra, dec) a JOIN b ON distance(a~b) < 0.001

-- unmatched rows
SELECT a.id, c.id FROM a FULL JOIN c ON separation_arcsec(a~c) <= 1

-- within each row's radius; !NestedLoopJoinExec
SELECT a.id, c.id FROM a JOIN c ON separation_arcsec(a~c) <= a.mag / 10

-- NestedLoopJoinExec
SELECT count(*) FROM a JOIN c ON distance(a~c) <= 50

-- keep the keys
SELECT a.id, mag FROM a JOIN wanted USING (id)

-- keep the keys
SELECT wanted.id, mag FROM wanted LEFT JOIN a ON a.id = wanted.id

-- keep the keys
SELECT id, mag FROM a WHERE id IN (SELECT id FROM wanted)

-- !keep the keys
SELECT a.id, wanted.id FROM a LEFT JOIN wanted ON a.id = wanted.id

-- !keep the keys
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM wanted WHERE wanted.id = a.id)

-- empty
SELECT id FROM a WHERE id NOT IN (SELECT id FROM wanted)

SELECT id FROM a WHERE mag < 11 OR id IN (SELECT id FROM c)

SELECT a.id, a.mag - means.mag FROM a JOIN (SELECT band, max(mag) AS mag FROM b GROUP BY band) means ON a.band = means.band

SELECT count(*) FROM a, b

SELECT count(*) FROM wanted
