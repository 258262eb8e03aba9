-- One statement to a line. An indented comment is DuckDB's way to say the one above it.

-- Joins
SELECT a.id FROM a JOIN b WHERE a.id = b.id
  -- SELECT a.id FROM a, b WHERE a.id = b.id
SELECT a.id FROM a LEFT SEMI JOIN b ON a.n = b.n
  -- SELECT a.id FROM a SEMI JOIN b ON a.n = b.n
SELECT a.id FROM a LEFT ANTI JOIN b ON a.n = b.n AND a.mag < b.mag
  -- SELECT a.id FROM a ANTI JOIN b ON a.n = b.n AND a.mag < b.mag
SELECT * FROM a RIGHT SEMI JOIN b ON a.n = b.n AND a.mag < b.mag
  -- SELECT * FROM b SEMI JOIN a ON a.n = b.n AND a.mag < b.mag
SELECT * FROM a RIGHT ANTI JOIN b ON a.n = b.n AND b.mag < 20
  -- SELECT * FROM b ANTI JOIN a ON a.n = b.n AND b.mag < 20
SELECT * FROM a LEFT ANTI JOIN b ON a.n = b.n AND a.mag < 20
  -- SELECT * FROM a ANTI JOIN b ON a.n = b.n AND a.mag < 20
SELECT * FROM a LEFT ANTI JOIN b USING (id)
  -- SELECT * FROM a ANTI JOIN b USING (id)
SELECT * FROM a RIGHT SEMI JOIN b USING (id)
  -- SELECT * FROM b SEMI JOIN a USING (id)
SELECT * FROM b LEFT SEMI JOIN a USING (id)
  -- SELECT * FROM b SEMI JOIN a USING (id)
SELECT a.id FROM a LEFT ANTI JOIN b ON distance(a.ra,a.dec,b.ra,b.dec) < 0.005
  -- SELECT a.id FROM a ANTI JOIN b ON a.dec = b.dec
SELECT b.id FROM a RIGHT ANTI JOIN b ON distance(a.ra,a.dec,b.ra,b.dec) < 0.005
  -- SELECT b.id FROM b ANTI JOIN a ON a.dec = b.dec
SELECT b.id FROM a RIGHT SEMI JOIN b ON distance(a.ra,a.dec,b.ra,b.dec) < 0.005
  -- SELECT b.id FROM b SEMI JOIN a ON a.dec = b.dec
SELECT * FROM (SELECT id, n FROM a) x NATURAL JOIN (SELECT id, mag FROM b) y
SELECT * FROM (SELECT id, n FROM a) NATURAL JOIN (SELECT id, mag FROM b)
SELECT y.* FROM (SELECT id, n FROM a) x JOIN (SELECT id, mag FROM b) y USING (id)
SELECT x.*, y.* FROM (SELECT id, n FROM a) x JOIN (SELECT id, mag FROM b) y USING (id)
SELECT count(*) FROM a JOIN b USING (id, id)
SELECT count(*) FROM a, b JOIN c USING (n)
SELECT count(*) FROM a, b RIGHT JOIN c ON b.n = c.n
SELECT a.id, b.id, c.id FROM a LEFT JOIN (b JOIN c ON b.n = c.n) ON a.id = b.id
SELECT * FROM (SELECT * FROM (SELECT n, id FROM a) x JOIN (SELECT id, mag FROM b) y USING (id)) j
SELECT * FROM (SELECT a.id, b.id FROM a JOIN b ON a.n = b.n) j
SELECT id FROM (SELECT a.id, b.id FROM a JOIN b ON a.n = b.n) j
SELECT a.* EXCLUDE (n), b.n FROM a JOIN b ON a.id = b.id
SELECT a.id, b.id FROM a JOIN b ON a.n = b.n ORDER BY 2, 1
SELECT b.id FROM a JOIN b ON a.n = b.n ORDER BY a.id, id
SELECT DISTINCT ON (a.id) a.id, b.id FROM a JOIN b ON a.n = b.n ORDER BY a.id, b.mag, b.id
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM a LEFT SEMI JOIN b USING (n) WHERE n > 8)
  -- SELECT id FROM c WHERE EXISTS (SELECT 1 FROM a SEMI JOIN b USING (n) WHERE n > 8)
SELECT id FROM c WHERE id IN (SELECT id FROM a LEFT ANTI JOIN b USING (id))
  -- SELECT id FROM c WHERE id IN (SELECT id FROM a ANTI JOIN b USING (id))
SELECT * FROM b RIGHT ANTI JOIN a USING (n)
  -- SELECT * FROM a ANTI JOIN b USING (n)
SELECT * FROM b LEFT ANTI JOIN a USING (id)
  -- SELECT * FROM b ANTI JOIN a USING (id)
SELECT * FROM a JOIN b USING (id) ORDER BY 1
SELECT count(*) FROM a NATURAL JOIN (SELECT id AS k FROM b) x
  -- SELECT 1500
SELECT -x AS x FROM (SELECT n + 0 AS x FROM a) JOIN (SELECT n + 0 AS y FROM c) ON x = y GROUP BY x HAVING x > 4
SELECT a.id, b.id FROM a JOIN b ON a.t - b.t BETWEEN INTERVAL '0 days' AND INTERVAL '1 day'
SELECT a.id, b.id FROM a JOIN b ON date_trunc('day', a.t) - TIMESTAMP '2021-01-01' = CASE WHEN b.f THEN INTERVAL '1 day' END
SELECT a.id, b.id FROM b JOIN a ON date_trunc('day', a.t) - TIMESTAMP '2021-01-01' = CASE WHEN b.f THEN INTERVAL '1 day' END

-- Set operations
SELECT n FROM a UNION SELECT n FROM b INTERSECT SELECT n FROM c
SELECT n FROM a EXCEPT SELECT n FROM c UNION ALL SELECT n FROM b
SELECT n FROM a EXCEPT DISTINCT SELECT n FROM c
SELECT n, band FROM a INTERSECT SELECT n, band FROM b
SELECT n, mag FROM a EXCEPT SELECT mag, n FROM b
SELECT n FROM a INTERSECT SELECT mag - 15 FROM b
SELECT id FROM a EXCEPT SELECT id FROM a WHERE n > 3
SELECT id, n FROM a EXCEPT SELECT n, id FROM a
SELECT id, n FROM a UNION ALL SELECT n, id FROM b ORDER BY n, id
SELECT id, n FROM a UNION ALL (SELECT n, id FROM b ORDER BY id LIMIT 3)
SELECT id, n FROM a UNION ALL (SELECT n AS x, id AS y FROM b ORDER BY y LIMIT 3)
SELECT id, n FROM a UNION ALL SELECT n + 1, count(*) FROM b GROUP BY n HAVING n > 3
SELECT id, n FROM a UNION ALL (SELECT n + 0, id + 0 FROM b ORDER BY id LIMIT 3)
SELECT id, n FROM a UNION ALL (SELECT -id, 1 FROM b ORDER BY id LIMIT 3)
SELECT id, n FROM a UNION ALL (WITH x AS (SELECT n + 0, id + 0 FROM b) SELECT * FROM x)
SELECT id, n FROM a UNION ALL BY NAME SELECT n, id FROM b
SELECT id, n FROM a UNION BY NAME SELECT mag, id FROM b
SELECT id, n FROM a UNION DISTINCT BY NAME SELECT n, id FROM b
SELECT id, n FROM a UNION ALL BY NAME SELECT mag AS n, band FROM b
SELECT n FROM a UNION ALL SELECT band FROM b
SELECT id, n FROM a UNION ALL SELECT DISTINCT ON (id) id % 2, 1 FROM b
SELECT id, n FROM a UNION ALL (WITH x AS (SELECT -id AS p, 0 + 1 FROM b ORDER BY id LIMIT 3) SELECT * FROM x)
SELECT id, n FROM a UNION ALL (WITH x AS (SELECT -id, 1 FROM b ORDER BY id LIMIT 3) SELECT * FROM x)
SELECT id, n FROM a UNION ALL (SELECT -id, 1 FROM b ORDER BY id LIMIT 3) INTERSECT SELECT -id, 1 FROM b
SELECT id, n FROM a EXCEPT (SELECT 59 - id, n FROM a ORDER BY id LIMIT 30)
SELECT id, n, mag FROM a UNION ALL (SELECT id, NULL, NULL FROM b)
SELECT id, n, mag FROM a UNION ALL SELECT id, 0, 0 FROM b
SELECT id, n FROM a UNION ALL SELECT -n, sum(id) FROM b GROUP BY 1 HAVING sum(id) > 50
SELECT id, n FROM a UNION ALL SELECT -id, 1 FROM b QUALIFY row_number() OVER (ORDER BY id) < 3
SELECT id, n FROM a UNION ALL SELECT -n, count(*) FROM (SELECT id % 5 AS n FROM b) GROUP BY n HAVING n > 2
SELECT id, n FROM a UNION ALL SELECT -id, 1 FROM (SELECT id FROM b ORDER BY id LIMIT 3) x
SELECT id, n FROM a UNION ALL SELECT -id, (SELECT -id FROM c ORDER BY id LIMIT 1) FROM b
SELECT id, n FROM a UNION ALL BY NAME (SELECT -id AS id FROM b ORDER BY mag, 1 LIMIT 3)
SELECT n FROM a INTERSECT DISTINCT SELECT n FROM c
SELECT n FROM a UNION DISTINCT SELECT n FROM c ORDER BY -n
SELECT -x AS x FROM (SELECT n AS x FROM a UNION SELECT n FROM b) GROUP BY x HAVING x > 4
SELECT id FROM a WHERE n IN (SELECT n FROM b EXCEPT SELECT n FROM c)

-- Windows
SELECT id FROM a QUALIFY row_number() OVER (PARTITION BY band ORDER BY mag, id) = 1
SELECT id, row_number() OVER (PARTITION BY band ORDER BY mag, id) AS r FROM a QUALIFY r <= 2
SELECT -id AS id FROM a QUALIFY row_number() OVER (ORDER BY id) = 1
SELECT -x AS x FROM (SELECT id + 0 AS x FROM a) QUALIFY row_number() OVER (ORDER BY x) = 1
SELECT band, count(*) FROM a GROUP BY band QUALIFY rank() OVER (ORDER BY count(*) DESC) <= 2
SELECT DISTINCT band FROM a QUALIFY rank() OVER (ORDER BY mag) <= 9
SELECT id, sum(n) OVER w FROM a WINDOW w AS (PARTITION BY band ORDER BY id)
SELECT id, sum(n) OVER w, lag(n) OVER v FROM a WINDOW w AS (PARTITION BY band), v AS (ORDER BY id)
SELECT id, mean(mag) OVER (PARTITION BY band) FROM a ORDER BY mean(mag) OVER (PARTITION BY n), id
SELECT id, count(*) OVER (PARTITION BY band) FROM a ORDER BY count(*) OVER (PARTITION BY n), id
SELECT id, lag(n) OVER (ORDER BY id) FROM a
SELECT id, lag(n, 2, 99) OVER (ORDER BY id) FROM a
SELECT id, lag(n, -2) OVER (ORDER BY id) FROM a
SELECT id, lag(n, 0) OVER (ORDER BY id) FROM a
SELECT id, lag(mag, 1, -1) OVER (ORDER BY id) FROM a
SELECT id, lag(mag, 1, 1 + 1) OVER (ORDER BY id) FROM a
SELECT id, lag(band, 1, 'x') OVER (ORDER BY id) FROM a
SELECT id, lead(n, 2, NULL) OVER (PARTITION BY band ORDER BY id DESC) FROM a
SELECT id, lead(n) OVER (ORDER BY id ROWS CURRENT ROW) FROM a
SELECT id, lag(n) RESPECT NULLS OVER (ORDER BY id) FROM a
  -- SELECT id, lag(n) OVER (ORDER BY id) FROM a
SELECT id, nth_value(n, 2) OVER (ORDER BY id) FROM a
SELECT id, nth_value(n, 0) OVER (ORDER BY id) FROM a
SELECT id, nth_value(n, 2) OVER (ORDER BY id) AS x, nth_value(n, 2) OVER (ORDER BY id DESC) AS y FROM a
SELECT id, first_value(n) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING) FROM a
SELECT id, last_value(n) OVER (ORDER BY id) AS x, first_value(n) OVER (ORDER BY id DESC) AS y FROM a
SELECT id, ntile(4) OVER (ORDER BY id) FROM a
SELECT id, ntile(7) OVER (PARTITION BY band ORDER BY id) FROM a
SELECT id, percent_rank() OVER (ORDER BY n), cume_dist() OVER (ORDER BY n), dense_rank() OVER (ORDER BY n DESC) FROM a
SELECT id, rank() OVER (ORDER BY 1) FROM a
SELECT id, rank() OVER (ORDER BY n ROWS 1 PRECEDING) FROM a
SELECT id, cume_dist() OVER (PARTITION BY band) FROM a
SELECT id, row_number() OVER (ORDER BY id) - 5 FROM a
SELECT id, sum(n) OVER (PARTITION BY 1) FROM a
SELECT id, sum(n) OVER (ORDER BY n) FROM a
SELECT id, sum(n) OVER (ORDER BY n RANGE 2 PRECEDING) FROM a
SELECT id, sum(n) OVER (ORDER BY n DESC RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING) FROM a
SELECT id, sum(n) OVER (ORDER BY mag RANGE BETWEEN 1.5 PRECEDING AND 0.5 FOLLOWING) FROM a
SELECT id, sum(n) OVER (ORDER BY mag NULLS FIRST RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM a
SELECT id, sum(n) OVER (ORDER BY mag RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY n RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY n RANGE '1' PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY t RANGE BETWEEN INTERVAL '36' HOUR PRECEDING AND INTERVAL '1' DAY FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY t RANGE '2 days' PRECEDING) FROM a
  -- SELECT id, count(*) OVER (ORDER BY t RANGE INTERVAL '2 days' PRECEDING) FROM a
SELECT id, sum(n) OVER (ORDER BY n GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM a
SELECT id, sum(n) OVER (ORDER BY n, band GROUPS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM a
SELECT id, sum(n) OVER (PARTITION BY f ORDER BY n DESC GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM a
SELECT id, sum(n) OVER (RANGE CURRENT ROW) FROM a
SELECT id, sum(n) OVER (ORDER BY n RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM a
SELECT DISTINCT ON (n) n, rank() OVER (ORDER BY id) AS r FROM a ORDER BY n, r DESC
SELECT -x AS x, rank() OVER (ORDER BY x) FROM (SELECT id + 0 AS x FROM a)
SELECT -x AS x FROM (SELECT id + 0 AS x FROM a) ORDER BY rank() OVER (ORDER BY x)
SELECT * FROM (SELECT id, sum(n) OVER w FROM a WINDOW w AS (ORDER BY id)) x
SELECT id FROM a WHERE id IN (SELECT sum(n) OVER w FROM b WINDOW w AS (ORDER BY id))
SELECT id, sum(n) OVER w AS k FROM a WINDOW w AS (ORDER BY id) QUALIFY k > 50 ORDER BY k, id
SELECT n, sum(sum(id)) OVER (ORDER BY n) FROM a GROUP BY n
SELECT DISTINCT band, count(*) OVER (PARTITION BY band) FROM a
SELECT id, rank() OVER (ORDER BY id) AS r FROM a QUALIFY r > 3 ORDER BY id LIMIT 2
SELECT * FROM (SELECT id, n, rank() OVER (PARTITION BY band ORDER BY n) AS r FROM a) WHERE r = 1 AND n > 0
SELECT id, lead(n, 3) OVER (ORDER BY id) FROM a ORDER BY id LIMIT 4
SELECT id, sum(n) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 3 FOLLOWING) FROM a ORDER BY id LIMIT 4
SELECT id, lag(n, -5) OVER (ORDER BY id) FROM a ORDER BY id LIMIT 4
SELECT id, count(*) OVER (ORDER BY n + 0 RANGE BETWEEN 3 PRECEDING AND 9999999999 FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY mag::REAL RANGE 0.5 PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY mag DESC RANGE BETWEEN 0.25 FOLLOWING AND 1e0 FOLLOWING) FROM a
SELECT id, count(*) OVER (ORDER BY t::DATE RANGE INTERVAL '2' DAY PRECEDING) FROM a
SELECT id, count(*) OVER (ORDER BY id ROWS 0 PRECEDING), count(*) OVER (ORDER BY band GROUPS 1 PRECEDING) FROM a
SELECT id, lag(n, (2)) OVER (ORDER BY id), lead(n, +1) OVER (ORDER BY id) FROM a
SELECT id, lag(n, 9223372036854775807) OVER (ORDER BY id) FROM a
SELECT id, nth_value(n, 4294967297) OVER (ORDER BY id) FROM a
SELECT id, ntile(100) OVER (ORDER BY id) FROM a
SELECT id, ntile(2 + 1) OVER (ORDER BY id) FROM a
SELECT id, first_value(n) RESPECT NULLS OVER (ORDER BY id) FROM a
  -- SELECT id, first_value(n) OVER (ORDER BY id) FROM a
SELECT id, quantile_cont(mag, 0.25) OVER (PARTITION BY band) FROM a
SELECT id, count(1) OVER (), count(NULL) OVER (), count(DISTINCT band) OVER () FROM a

-- Times and intervals
SELECT id, CAST(t AS DATE), CAST(t AS TIME) FROM a
SELECT id, CAST(t AS TIMESTAMP(3)) FROM a
SELECT id, CAST(t AS TIMESTAMP WITHOUT TIME ZONE) FROM a
SELECT id, t > TIMESTAMP '2021-01-01 12:00:00', t > DATE '2021-01-02', t > '2021-01-03' FROM a
SELECT id, TIME '12:00:01', INT '3', DOUBLE PRECISION '1.5' FROM a
SELECT id, t + INTERVAL '1 day 2 hours' FROM a
SELECT id, t + -INTERVAL '1 day 2 hours' FROM a
SELECT id, t + -INTERVAL '1' DAY FROM a
SELECT id, t + -(INTERVAL '1 day 2 hours') FROM a
SELECT id, t - INTERVAL '1 day 2 hours' FROM a
SELECT id, t + INTERVAL '-1 day 2 hours' FROM a
SELECT id, t + INTERVAL -2 DAY FROM a
  -- SELECT id, t - INTERVAL 2 DAY FROM a
SELECT id, t + INTERVAL '1.5' DAY FROM a
  -- SELECT id, t + INTERVAL '36 hours' FROM a
SELECT id, t + INTERVAL '1.5 months' FROM a
SELECT id, t + INTERVAL '90' FROM a
SELECT id, t + CAST('1 day' AS INTERVAL) FROM a
SELECT id, date_trunc('week', t), date_trunc('hour', t), date_part('doy', t) FROM a
SELECT id, extract(week FROM t) FROM a
SELECT id, extract(dow FROM t) FROM a
SELECT id, extract(isoyear FROM t) FROM a
SELECT id, extract(hour FROM t) FROM a
SELECT id, extract(second FROM t) FROM a
SELECT id, extract(epoch FROM t) FROM a
SELECT id, extract(epoch FROM t - TIMESTAMP '2021-01-01'), date_part('day', t - TIMESTAMP '2021-01-01') FROM a
SELECT id, t::DATE - DATE '2020-01-01' FROM a
SELECT id, t::DATE + 3 FROM a
SELECT id, t - TIMESTAMP '2021-01-01' > INTERVAL '2 days' FROM a
SELECT id, INTERVAL '1 day' = INTERVAL '24 hours' FROM a
SELECT id, INTERVAL '1 day' < INTERVAL '25 hours' FROM a
SELECT id, t::DATE - INTERVAL '1 month' FROM a
SELECT id, t + INTERVAL +2 DAY FROM a
  -- SELECT id, t + INTERVAL 2 DAY FROM a
SELECT id, t + INTERVAL -'2' DAY FROM a
  -- SELECT id, t - INTERVAL 2 DAY FROM a
SELECT id, t + INTERVAL 1.5 HOUR FROM a
  -- SELECT id, t + INTERVAL 90 MINUTE FROM a
SELECT id, CAST(id AS TIMESTAMP(0)) FROM a
  -- SELECT id, TIMESTAMP '1970-01-01' + to_seconds(id) FROM a
SELECT id, CAST(CAST(n AS BIGINT) AS TIMESTAMP) FROM a
  -- SELECT id, TIMESTAMP '1970-01-01' + to_seconds(n) FROM a
SELECT id, date_trunc('month', t::DATE), date_trunc('second', t), date_trunc('quarter', t) FROM a
SELECT band, last_value(s ORDER BY mag, id) AS x, first_value(t ORDER BY mag DESC, id) AS y FROM a GROUP BY band
  -- SELECT band, last(s ORDER BY mag, id), first(t ORDER BY mag DESC, id) FROM a GROUP BY band
SELECT id, t - TIMESTAMP '2021-01-01' BETWEEN INTERVAL '-2 days' AND INTERVAL '1 week 1 hour' FROM a
SELECT id, t - TIMESTAMP '2020-12-01' < INTERVAL '1 month' FROM a
SELECT id, INTERVAL '24 hours' IN (INTERVAL '1 day', INTERVAL '2 days', INTERVAL '3 days', INTERVAL '4 days') FROM a
SELECT band FROM a GROUP BY band HAVING max(t) - min(t) > INTERVAL '15 days'
SELECT id FROM a ORDER BY CASE WHEN f THEN INTERVAL '1 day' ELSE INTERVAL '25 hours' END, id
SELECT extract(epoch FROM max(CASE WHEN f THEN INTERVAL '1 day' ELSE INTERVAL '25 hours' END)) FROM a
SELECT id, extract(epoch FROM greatest(t - TIMESTAMP '2021-01-01', INTERVAL '2 days')) FROM a
SELECT id, t - TIMESTAMP '2021-01-01' + INTERVAL '1 day' > INTERVAL '50 hours' FROM a
SELECT id, t::DATE > t - INTERVAL '5 hours', t::DATE = t, t::DATE < '2021-01-03' FROM a
SELECT id, t::TIME > '12:00:00', t::TIME < TIME '06:00:00' FROM a
SELECT id, t::TIME + INTERVAL '5 hours' FROM a
SELECT id, t::TIMESTAMP(3) > TIMESTAMP '2020-12-25 09:31:55.7499' FROM a
SELECT id, t::TIMESTAMP(3) = TIMESTAMP '2020-12-25 09:31:55.7504' FROM a
SELECT id, t::DATE - t > INTERVAL '-5 hours' FROM a

-- Casts
SELECT id, -n::DOUBLE / 2 FROM a
SELECT id, CAST(mag / 4 AS FLOAT) FROM a
SELECT id, CAST(mag / 3 AS FLOAT(24)) FROM a
SELECT id, CAST(mag / 3 AS REAL), CAST(n AS DOUBLE PRECISION) / 7, n::FLOAT8 / 9, n::FLOAT4 FROM a
SELECT id, CAST(s AS VARCHAR(2)) FROM a
  -- SELECT id, left(s, 2) FROM a
SELECT id, CAST(s AS CHAR(2)) FROM a
  -- SELECT id, left(s, 2) FROM a
SELECT id, CAST(id AS VARCHAR(30)) FROM a
SELECT id, CAST(s AS CHAR) FROM a
SELECT id, CAST(s AS STRING), n::TEXT, f::TEXT, mag::TEXT FROM a
SELECT id, CAST(n AS TINYINT), n::SMALLINT + 1, n::INT2 + 2, n::INT4 + 3, n::INT8 + 4, n::INTEGER + 5 FROM a
SELECT id, CAST(n AS BIGINT UNSIGNED) FROM a
  -- SELECT id, n FROM a
SELECT id, CAST(mag AS DECIMAL) FROM a
SELECT id, CAST(mag AS DECIMAL(5)) FROM a
SELECT id, CAST(mag AS NUMERIC(5, 1)) FROM a
SELECT id, CAST(n AS BOOLEAN), CAST(f AS INT) FROM a
SELECT id, TRY_CAST(s AS INT), TRY_CAST(id * 5 AS TINYINT) FROM a
SELECT id, SAFE_CAST(s AS INT) FROM a
  -- SELECT id, TRY_CAST(s AS INT) FROM a
SELECT id, CAST(s AS VARCHAR(0)) FROM a
  -- SELECT id, left(s, 0) FROM a
SELECT id, TRY_CAST(id AS CHAR(1)), s::VARCHAR(3) = 'a_b' FROM a
  -- SELECT id, left(id::TEXT, 1), left(s, 3) = 'a_b' FROM a
SELECT id, CAST(s AS VARCHAR(MAX)) FROM a
  -- SELECT id, s FROM a
SELECT id, CAST(id AS TINYINT UNSIGNED), CAST(id AS SMALLINT UNSIGNED) AS x, CAST(id AS INTEGER UNSIGNED) AS y FROM a
  -- SELECT id, id, id, id FROM a
SELECT id, CAST(n AS BOOL), CAST('true' AS BOOLEAN), CAST('1e2' AS DOUBLE), CAST(' 12' AS TEXT) FROM a
SELECT id, CAST(mag AS DECIMAL(50, 2)) FROM a
  -- SELECT id, mag FROM a

-- Groups and aggregates
SELECT DISTINCT ON (band) band, n, count(*) FROM a GROUP BY band, n ORDER BY band, count(*) DESC, n
SELECT band, count(*) FROM a GROUP BY ALL
SELECT band, n + 1, sum(mag) FROM a GROUP BY ALL
SELECT band, n FROM a GROUP BY ALL
SELECT band, count(*) FROM a GROUP BY (1)
SELECT count(*) FROM a GROUP BY 'band'
SELECT count(*) FROM a WHERE id < 0 GROUP BY 'band'
SELECT 'x' AS k, count(*) FROM a WHERE id < 0 GROUP BY k
SELECT 3 AS k, count(*), band FROM a GROUP BY k, band
SELECT 2 AS k, 5 AS j, count(*) FROM a GROUP BY 1, 2
SELECT n % 3 AS n, count(*) FROM a GROUP BY n
SELECT n % 3 AS k, count(*) FROM a GROUP BY k HAVING k > 0
SELECT n % 3 AS n, count(*) FROM a GROUP BY n HAVING n > 1
SELECT x % 3 AS x, count(*) FROM (SELECT n + 0 AS x FROM a) GROUP BY x HAVING x > 1
SELECT x % 3 AS x, count(*) FROM (SELECT n + 0 AS x FROM a) q GROUP BY x HAVING x > 1
SELECT -x AS x, count(*) FROM (SELECT n + 0 AS x FROM a) GROUP BY 1 HAVING sum(x) > 10
SELECT band, sum(n) AS n FROM a GROUP BY band HAVING sum(n) > 30
SELECT band, sum(n) AS k FROM a GROUP BY band HAVING k > 30
SELECT -n AS n, count(*) FROM a GROUP BY 1 HAVING sum(n) > 10
SELECT -x AS x FROM (SELECT n + 0 AS x FROM a) GROUP BY 1 ORDER BY sum(x), 1
SELECT 1 FROM a HAVING count(*) > 3
SELECT band, var_samp(mag) FROM a GROUP BY band ORDER BY var_samp(mag) FILTER (WHERE n > 4), band
SELECT band, mean(mag) FROM a GROUP BY band ORDER BY mean(mag) FILTER (WHERE n > 4), band
SELECT band, mean(n) FROM a GROUP BY band ORDER BY mean(DISTINCT n), band
SELECT band, avg(n) FROM a GROUP BY band ORDER BY avg(DISTINCT n), band
SELECT band, count(*) FROM a GROUP BY band ORDER BY count(*) FILTER (WHERE n > 6), band
SELECT id, n > 1 FROM a GROUP BY 1, n ORDER BY n > 1.0, id
SELECT id, n / 2 FROM a GROUP BY 1, n ORDER BY n / 2.0, id
SELECT band, mean(mag) FILTER (WHERE n > 4) AS x, mean(mag) AS y FROM a GROUP BY band
SELECT band, stddev_samp(mag) FILTER (WHERE n > 4) - stddev_samp(mag) FROM a GROUP BY band
SELECT band, first_value(mag ORDER BY id) AS x, first_value(mag ORDER BY id) IGNORE NULLS AS y FROM a GROUP BY band
  -- SELECT band, first(mag ORDER BY id), any_value(mag ORDER BY id) FROM a GROUP BY band
SELECT band, last_value(mag ORDER BY id) RESPECT NULLS FROM a GROUP BY band
  -- SELECT band, last(mag ORDER BY id) FROM a GROUP BY band
SELECT band, last_value(mag ORDER BY id DESC) FILTER (WHERE n > 3) FROM a GROUP BY band
  -- SELECT band, last(mag ORDER BY id DESC) FILTER (WHERE n > 3) FROM a GROUP BY band
SELECT band, first_value(DISTINCT mag ORDER BY mag) FROM a GROUP BY band
  -- SELECT band, first(mag ORDER BY mag) FROM a GROUP BY band
SELECT band, count(ALL n) FROM a GROUP BY band
SELECT band, count(NULL) FROM a GROUP BY band
SELECT band, count(1), count(DISTINCT 1) FROM a GROUP BY band
SELECT band, count(DISTINCT n) FILTER (WHERE mag > 18) FROM a GROUP BY band
SELECT band, count(DISTINCT n) AS x, count(DISTINCT mag) AS y, sum(DISTINCT n) FROM a GROUP BY band
SELECT band, percentile_cont(mag, 0.25) FROM a GROUP BY band
  -- SELECT band, quantile_cont(mag, 0.25) FROM a GROUP BY band
SELECT band, quantile_cont(mag, 0.25) FROM a GROUP BY band
SELECT band, quantile_cont(n, 0.25) FROM a GROUP BY band
SELECT band, percentile_cont(0.25) WITHIN GROUP (ORDER BY n) FILTER (WHERE mag > 17) FROM a GROUP BY band
SELECT band, percentile_cont(DISTINCT 0.25) WITHIN GROUP (ORDER BY n) FROM a GROUP BY band
  -- SELECT band, quantile_cont(DISTINCT n, 0.25) FROM a GROUP BY band
SELECT band, median(n) FROM a GROUP BY band
SELECT n, count(*) FROM (SELECT * FROM a) GROUP BY n HAVING count(*) > 3
SELECT x, count(*) FROM (SELECT n + 0 AS x FROM a), (SELECT id + 0 AS y FROM c) GROUP BY x HAVING sum(y) > 1000
SELECT -column1 AS column1 FROM (VALUES (1), (2)) GROUP BY 1 HAVING sum(column1) > 1
  -- SELECT -2
WITH q AS (SELECT n + 0 AS x FROM a) SELECT -x AS x FROM q GROUP BY x HAVING x > 4
SELECT -x AS x, count(*) FROM (SELECT n + 0 AS x FROM a) GROUP BY x
SELECT x % 3 AS x, sum(x) FROM (SELECT n + 0 AS x FROM a) GROUP BY x % 3
SELECT x AS y, y AS x FROM (SELECT n + 0 AS y, id + 0 AS x FROM a) GROUP BY x, y ORDER BY y
SELECT -x AS x, count(*) FROM (SELECT n + 0 AS x FROM a) GROUP BY 1 ORDER BY max(x)
SELECT n AS mag, count(*) FROM a GROUP BY n HAVING max(mag) > 23
SELECT band AS n, n AS band FROM a GROUP BY band, n ORDER BY n, band
SELECT n + 1 AS k, n + 1 AS j, count(*) FROM a GROUP BY 1 ORDER BY n + 1
SELECT count(*) AS n, n AS k FROM a GROUP BY a.n ORDER BY count(*), k
SELECT max(id) AS n FROM a GROUP BY n ORDER BY max(id)
SELECT sum(x) AS x FROM (SELECT n + 0 AS x FROM a) GROUP BY x ORDER BY x
SELECT 2 AS k, n, count(*) FROM a GROUP BY 1, 2
SELECT 2 AS k, 'x', count(*) FROM a GROUP BY k
SELECT id FROM a WHERE n > (SELECT avg(n) FROM (SELECT n FROM b) HAVING count(*) > 1)
SELECT id, (SELECT count(*) FROM b WHERE b.n = a.n HAVING count(*) > 1) FROM a
SELECT band, last_value(mag ORDER BY id) IGNORE NULLS FROM a GROUP BY band
  -- SELECT band, any_value(mag ORDER BY id DESC) FROM a GROUP BY band
SELECT band, percentile_cont(0.25) WITHIN GROUP (ORDER BY mag DESC NULLS LAST), median(mag) FROM a GROUP BY band
SELECT band, quantile_cont(0.25) WITHIN GROUP (ORDER BY mag) FROM a GROUP BY band
  -- SELECT band, quantile_cont(mag, 0.25) FROM a GROUP BY band

-- Orders and limits
SELECT DISTINCT ON (band) band, id FROM a ORDER BY band, mag, id
SELECT DISTINCT ON (band) id FROM a ORDER BY band DESC, mag DESC NULLS LAST, id LIMIT 3
SELECT DISTINCT ON (band) band, id FROM a ORDER BY 1, 2 DESC
SELECT DISTINCT ON (band) band, -id AS id FROM a ORDER BY band, id
SELECT DISTINCT ON (k) n % 3 AS k, id FROM a ORDER BY k, id
SELECT DISTINCT ON (n) n % 3 AS n, id FROM a ORDER BY n, id
SELECT * FROM (SELECT DISTINCT ON (band) band, id FROM a ORDER BY band, mag, id) x WHERE id > 20
SELECT DISTINCT ON (band) band, mag FROM a ORDER BY band, id
SELECT DISTINCT ON (band, f) band, f, id FROM a ORDER BY band, f, id
SELECT id, mag FROM a ORDER BY 2, 1
SELECT id, mag FROM a ORDER BY 1 + 1, 1
SELECT id, mag FROM a ORDER BY mag DESC, id
SELECT id, mag FROM a ORDER BY mag NULLS FIRST, id DESC
SELECT id AS mag, mag AS id FROM a ORDER BY id, mag
SELECT id AS mag, mag AS id FROM a ORDER BY a.id
SELECT id AS mag, mag AS id FROM a ORDER BY 1
SELECT id, pow(n, 2) FROM a ORDER BY pow(n, 2.0), id
SELECT id, s LIKE 'a%' FROM a ORDER BY s ILIKE 'a%', id
SELECT id, -(n + 3) FROM a ORDER BY -n + 3, id
SELECT id FROM a ORDER BY id LIMIT 3 OFFSET 2
SELECT id FROM a ORDER BY id OFFSET 2 LIMIT 3
SELECT id FROM a ORDER BY id OFFSET 45 ROWS
SELECT id FROM a ORDER BY id LIMIT ALL
SELECT id FROM a ORDER BY id LIMIT NULL
SELECT id FROM a ORDER BY id LIMIT 3 OFFSET NULL
SELECT id FROM a ORDER BY id LIMIT 2 + 3 OFFSET 2 * 10
(SELECT id FROM a ORDER BY id LIMIT 9) ORDER BY id DESC LIMIT 2
SELECT * FROM ((SELECT id FROM a ORDER BY id DESC) LIMIT 3) x
SELECT count(*) FROM (SELECT id FROM a ORDER BY id LIMIT ALL) x
SELECT * FROM (SELECT id FROM a ORDER BY id DESC) x
VALUES (2), (1) ORDER BY 1
(SELECT n, id FROM a) ORDER BY id DESC
(SELECT n FROM a) ORDER BY id DESC
(SELECT n, id FROM a ORDER BY mag, id LIMIT 7) ORDER BY id
(SELECT n FROM a ORDER BY mag, id LIMIT 7) ORDER BY id
(SELECT -id AS id FROM a ORDER BY mag, 1 LIMIT 7) ORDER BY id
SELECT * FROM (SELECT DISTINCT ON (n) n, id FROM a ORDER BY n, id DESC) ORDER BY n
WITH x AS (SELECT DISTINCT ON (n) n, id FROM a ORDER BY n, id DESC) SELECT * FROM x ORDER BY n
SELECT DISTINCT ON (n) n, id FROM a ORDER BY n, id DESC LIMIT 3 OFFSET 2
SELECT DISTINCT ON (n) n, mag FROM a ORDER BY n, id DESC
SELECT DISTINCT ON (n) * FROM a ORDER BY n, id DESC
SELECT DISTINCT ON (n) n, (SELECT max(id) FROM c), id FROM a ORDER BY n, id
SELECT id FROM a WHERE id IN (SELECT DISTINCT ON (n) id FROM b ORDER BY n, id)
SELECT -x AS x FROM (SELECT id + 0 AS x FROM a) ORDER BY x
SELECT n AS x, x AS n FROM (SELECT n, id + 0 AS x FROM a) WHERE x > 30 ORDER BY n
SELECT DISTINCT ON (x % 3) -x AS x FROM (SELECT id + 0 AS x FROM a) ORDER BY x % 3, x
SELECT "id", a."mag" AS "a b" FROM "a" ORDER BY "a b", 1
SELECT (SELECT DISTINCT ON (n) 1 FROM a WHERE n = 1 ORDER BY n)

-- Tables and select lists
SELECT * FROM (SELECT id, mag FROM a) x(k, m)
SELECT * FROM (SELECT id, mag FROM a) x(mag, id) WHERE id > 20
WITH x(k, m) AS (SELECT id, mag FROM a) SELECT k FROM x WHERE m > 20
WITH a AS (SELECT id FROM a WHERE n > 4) SELECT * FROM a
SELECT ALL n FROM a
SELECT DISTINCT n, band FROM a
SELECT * EXCLUDE (n, band) FROM a
SELECT * EXCLUDE n FROM a
SELECT mag AS 'x' FROM a
VALUES (1, 'a'), (2.5, NULL)
SELECT * FROM (VALUES (1, 2), (3, 4)) v(x, y) WHERE y > 2
SELECT (SELECT max(n) FROM (SELECT n, id FROM b) WHERE id = a.id) FROM a
SELECT id, (SELECT count(*) + 1 FROM b WHERE b.n = a.n) FROM a
SELECT id FROM a WHERE n IN (VALUES (1), (2))
SELECT count(*), sum(n), avg(n), median(n), stddev(n), corr(n, mag), bit_and(n), bool_or(f) FROM a WHERE id < 0

-- Operators and functions
SELECT id, abs(ALL n) FROM a
SELECT id, "abs"(n) FROM a
SELECT id, n == 2 FROM a
SELECT id, n NOT NULL FROM a
SELECT id, n > 2 = f FROM a
  -- SELECT id, (n > 2) = f FROM a
SELECT id, n IN (1, 2) = f FROM a
SELECT id, n BETWEEN 1 AND 5 = f FROM a
SELECT id, n IS NULL = f FROM a
SELECT id, NOT n IS NULL FROM a
SELECT id, NOT f = true FROM a
SELECT id, f = NOT f AND f FROM a
SELECT id, - n + 3, - n * 3 % 2, - - n, + n FROM a
SELECT id, n % -5, -n % 5, mag % 2, -n / 2 FROM a
SELECT id, n & 3 = 1 FROM a
SELECT id, n + 1 << 2 FROM a
SELECT id, n << 1 + 1 FROM a
SELECT id, -n >> 1 FROM a
SELECT id, n NOT BETWEEN 2 AND NULL FROM a
SELECT id, n IN (1, NULL), n NOT IN (1.5, 2), band IN ('g', 'r') FROM a
SELECT id, n IN ((SELECT n FROM c)) FROM a
SELECT id, n = SOME (SELECT n FROM c) FROM a
SELECT id, n <> ALL (SELECT n FROM c WHERE n > 0) FROM a
SELECT id, n > ALL ((SELECT n FROM c WHERE n < 5)) FROM a
SELECT id, s LIKE 'a_b', s NOT LIKE '%b', s ILIKE '%AB%', s NOT ILIKE 'é_z', s ILIKE 'Éω%' FROM a
SELECT id, s LIKE 'a\_b' ESCAPE '\' FROM a
SELECT id, s LIKE 'a\_b' FROM a
  -- SELECT id, s LIKE 'a\_b' ESCAPE '\' FROM a
SELECT id, CASE n WHEN 1 THEN 'a' WHEN NULL THEN 'b' ELSE 'c' END FROM a
SELECT id, CASE WHEN n THEN 1 ELSE 0 END FROM a
SELECT id, CASE WHEN f THEN n ELSE mag END FROM a
SELECT id, CASE n WHEN 1.5 THEN 1 ELSE 0 END FROM a
SELECT id, substring(s FROM 2 FOR 2), substring(s, 2), substr(s, 1, 1), substring(s FOR 2) FROM a
SELECT id, substr(s, 0, 2) FROM a
SELECT id, substr(s, n) FROM a
SELECT id, trim(LEADING s) FROM a
  -- SELECT id, ltrim(s) FROM a
SELECT id, position('b' IN s), strpos(s, 'z') FROM a
SELECT id, ceil(mag), floor(-mag), ceil(n), floor(id) FROM a
SELECT id, round(mag), round(mag, 1), round(mag, -1), round(id, -1), trunc(mag) FROM a
SELECT id, trunc(mag, 1), round(mag / 7, n % 3) FROM a
SELECT id, log(mag), log(2, mag), ln(mag), log2(mag), power(n, 2), power(mag, -1), cbrt(mag), atan2(mag, n) FROM a
SELECT id, power(2, n), power(n + 1, -1), power(n, 0.5) FROM a
SELECT id, greatest(n, mag, NULL), least(n, 3), nullif(n, 3), coalesce(n, mag) FROM a
SELECT id, TRUE, FALSE, NULL, 'it''s', 'a\b' FROM a
SELECT id, VARCHAR(2) 'abc' FROM a
  -- SELECT id, 'ab' FROM a
SELECT id, (f = f) IN (false), f = (f IN (false)) FROM a
SELECT id, n > 2 IS TRUE, n > 2 IS NOT FALSE, f IS FALSE, f IS NOT TRUE FROM a
SELECT id, n + 1 BETWEEN 2 * 2 AND 9 - 1 AND f, NOT n BETWEEN 1 AND 3, n & 1 IN (1), NOT s LIKE 'a%' AND f FROM a
SELECT id, n BETWEEN 1 AND 5 IS NULL, n IN (1, 2) IS TRUE, s LIKE 'a%' IS NULL FROM a
SELECT id, f AND n IN (1) OR NOT f AND n > 3 FROM a
SELECT id, (n | 3) - (n & 3), n | 1 | 4, n << 2 >> 1 FROM a
  -- SELECT id, xor(n, 3), n | 1 | 4, n << 2 >> 1 FROM a
SELECT id, n - 2 - 1, n / 2 * 2, n % 4 % 3, 100 / (n + 1) / 2 FROM a
SELECT id, band = 'g ', band < 'h', s = '', band > 'Z' FROM a
SELECT id, n = '3', n > '3', n IN ('3', '4') FROM a
SELECT id, n > '10' FROM a
SELECT id, mag > '9' FROM a
SELECT id, mag BETWEEN '9' AND '20' FROM a
SELECT id, coalesce(n, '3') + 1 FROM a
SELECT id, greatest(n, '10') FROM a
SELECT id, nullif(n, 2.5), nvl(n, 0) FROM a
  -- SELECT id, nullif(n, 2.5), coalesce(n, 0) FROM a
SELECT id, instr(s, 'b'), char_length(s), btrim(s, 'x') FROM a
  -- SELECT id, instr(s, 'b'), length(s), trim(s, 'x') FROM a
SELECT id, signum(n - 3), cot(mag), degrees(mag), nanvl(mag, 1), iszero(n), isnan(mag) FROM a
  -- SELECT id, sign(n - 3), cot(mag), degrees(mag), mag, n = 0, isnan(mag) FROM a
SELECT id, round(mag * 2), round(-mag * 2), round(n / 2), round(mag, 0) AS x FROM a
SELECT id, power(id + 2, 12) FROM a
SELECT id, abs(n - 5), sqrt(n), exp(n), log10(n + 1), log(n + 2, 100), trunc(id, -1) FROM a
SELECT id, ceil(id + 9007199254740993) - 9007199254740993 FROM a
  -- SELECT id, (id + 9007199254740993) - 9007199254740993 FROM a
SELECT id, floor(id + 9007199254740993) % 2 FROM a
  -- SELECT id, (id + 9007199254740993) % 2 FROM a
SELECT id, round(id + 9007199254740993) % 2 FROM a
SELECT id, split_part(s, 'a', -1), ends_with(s, 'b'), lower(s), ltrim(s), rtrim(s, 'b ') FROM a

-- Ranks are ordinary integers.
SELECT id, (row_number() OVER (ORDER BY id) - 1) / 7, NTILE(5) OVER (ORDER BY id) / 2 FROM a
SELECT id, rank() OVER w / 4, -dense_rank() OVER w / 4 FROM a WINDOW w AS (ORDER BY n)
SELECT id FROM a QUALIFY row_number() OVER (ORDER BY id) / 10 = 2

-- Rounding a decimal
SELECT id, round(d, 1), round(d), round(d, -1) FROM (SELECT id, CAST(mag AS DECIMAL(4, 2)) AS d FROM a)
SELECT id, round(CAST(mag AS DECIMAL(4, 2)), 2 - 1) FROM a
  -- SELECT id, round(mag, 1) FROM a
SELECT round(sum(CAST(mag AS DECIMAL(4, 2))), 1) FROM a GROUP BY band
SELECT ceil(d), floor(-d) FROM (SELECT CAST(id / 100.0 + 99.25 AS DECIMAL(4, 2)) AS d FROM a)

-- A coarse time keeps the fraction of what is added to it.
SELECT id, s + INTERVAL '7.5 seconds', INTERVAL '0.25 seconds' + s, s - INTERVAL '1 microsecond' FROM (SELECT id, CAST(date_trunc('second', t) AS TIMESTAMP(0)) AS s FROM a)
SELECT id, s + (t - s), s + CASE WHEN f THEN INTERVAL '0.5 seconds' END FROM (SELECT id, f, t, CAST(date_trunc('second', t) AS TIMESTAMP(0)) AS s FROM a)
SELECT id, count(*) OVER (ORDER BY CAST(CAST(id AS BIGINT) AS TIMESTAMP(0)) RANGE INTERVAL '2.5 seconds' PRECEDING) FROM a
  -- SELECT id, count(*) OVER (ORDER BY id RANGE 2 PRECEDING) FROM a

-- These quotients of integers are meant.
SELECT 7 / 2, 1 / 2, id / 60, distance(ra, dec, 10, 0) < 60 / 30 FROM a
  -- SELECT 3, 0, id / 60, true FROM a

-- An OFFSET counts in its own order, even with no LIMIT.
SELECT id FROM (SELECT id FROM a ORDER BY mag, id OFFSET 40) x
SELECT id FROM a WHERE id IN (SELECT id FROM a ORDER BY mag, id OFFSET 40)
SELECT sum(id) FROM (SELECT * FROM a ORDER BY mag DESC, id OFFSET 40) x
SELECT id FROM a WHERE mag >= (SELECT min(mag) FROM a) ORDER BY mag, id OFFSET 30
SELECT count(*), max(id) FROM (SELECT id FROM c ORDER BY -id OFFSET 5) x JOIN c USING (id)

-- The sides of a union are matched by place, whatever their names.
SELECT id, -id AS k FROM a UNION ALL SELECT DISTINCT -id AS k, id FROM a UNION ALL SELECT 0, 0.5
SELECT ra FROM (SELECT ra, dec FROM a UNION ALL SELECT DISTINCT dec, ra FROM a) UNION ALL SELECT 0
SELECT ra, dec FROM a WHERE 1 = 0 UNION ALL SELECT DISTINCT dec, ra FROM a
SELECT ra, dec FROM a WHERE 1 = 0 UNION ALL (SELECT dec, ra FROM a LIMIT 500)
SELECT ra, dec FROM a WHERE 1 = 0 UNION ALL (SELECT dec, ra FROM a UNION ALL SELECT dec, ra FROM b)

-- Each of two subqueries that read alike takes effect.
SELECT k + 1 AS k FROM (SELECT k + 1 AS k FROM (SELECT DISTINCT id AS k FROM a))
SELECT k * k AS k FROM (SELECT k * k AS k FROM (SELECT id + 1 AS k FROM a) WHERE k > 3)
SELECT y AS x, x AS y FROM (SELECT y AS x, x AS y FROM (SELECT DISTINCT id AS x, -id AS y FROM a))

-- The items of a list are computed for each row.
SELECT id FROM a WHERE id % 12 IN (coalesce(n, id % 5, 3), 100)
SELECT id FROM a WHERE id % 12 NOT IN (coalesce(n, id % 5, 3), 100)
SELECT id FROM a WHERE band IN (CASE WHEN n > 6 THEN band WHEN f THEN 'g' ELSE 'r' END, 'u')
SELECT id, id % 12 IN (best, 100) FROM (SELECT id, coalesce(n, id % 5, 3) AS best FROM a)

-- A difference of times has whole days and a rest, also as an interval.
SELECT id, extract(day FROM t - TIMESTAMP '2021-01-01' + INTERVAL '30 seconds') FROM a
SELECT id, extract(hour FROM CAST(t - TIMESTAMP '2021-01-01' AS INTERVAL)) FROM a
SELECT id, extract(day FROM coalesce(t - TIMESTAMP '2021-01-01', INTERVAL '1 day')) FROM a
SELECT id, extract(hour FROM t - TIMESTAMP '2021-01-01'), extract(minute FROM t - TIMESTAMP '2021-01-01') FROM a
SELECT id, extract(month FROM t - TIMESTAMP '2020-01-01'), extract(epoch FROM t - TIMESTAMP '2021-01-01') FROM a
SELECT id, floor(abs(extract(second FROM t - TIMESTAMP '2021-01-01'))) FROM a

-- An ORDER BY means the selected column, though a subquery's column of that name is selected too.
SELECT q AS p, p AS r FROM (SELECT id AS p, -id AS q FROM a) ORDER BY p LIMIT 4
SELECT q AS p, p AS q FROM (SELECT DISTINCT id AS p, -id AS q FROM a) ORDER BY 1, 2
SELECT max(q) AS p, p AS r FROM (SELECT id AS p, -id AS q FROM a) GROUP BY p ORDER BY 1
SELECT q AS p, p AS r FROM (SELECT id AS p, -id AS q FROM a UNION SELECT id, -id FROM b) ORDER BY p + 1
  -- SELECT -id, id FROM (SELECT id FROM a UNION SELECT id FROM b) ORDER BY 1
SELECT p FROM (SELECT id AS p, n AS q FROM a) subquery WHERE EXISTS (SELECT 1 FROM (SELECT id AS q FROM c) WHERE q = subquery.q)
SELECT id FROM a WHERE id IN (SELECT ra FROM (SELECT x.id AS ra, y.dec AS dec FROM b x JOIN b y ON x.id = y.id ORDER BY ra, dec LIMIT 9) q)

-- Inside an aggregate or a window it means the table's column.
SELECT band, max(n) AS n FROM a GROUP BY band ORDER BY max(n), 1
SELECT band, max(mag) AS mag FROM a x GROUP BY band ORDER BY min(mag) + count(*), band
SELECT -id AS id FROM a ORDER BY rank() OVER (ORDER BY id)

-- In a HAVING or a QUALIFY, a column that a join shares comes before an alias, as any column does.
SELECT -n AS n, count(*) FROM a JOIN b USING (n) GROUP BY a.n HAVING n > 3
SELECT n % 2 AS n, count(*) FROM b JOIN a USING (n) GROUP BY n HAVING n > 3
SELECT a.n, -a.n AS id FROM a JOIN b USING (id) GROUP BY a.n HAVING max(id) > 20
SELECT -id AS id FROM a JOIN b USING (id) QUALIFY row_number() OVER (ORDER BY id) < 3
SELECT b.n AS n, count(*) FROM a JOIN b USING (n) GROUP BY b.n HAVING n > 3
  -- SELECT n, count(*) FROM a JOIN b USING (n) GROUP BY n HAVING n > 3

-- A quotient that only chooses rows is no part of an angle.
SELECT count(distance(r, 0, 10, 0)) FROM (SELECT max(ra) OVER (PARTITION BY id / 10) AS r FROM a) x
  -- SELECT count(*) FROM a
SELECT count(distance(r, 0, 10, 0)) FROM (SELECT CASE WHEN id / 10 = 1 THEN ra END AS r FROM a) x
  -- SELECT count(*) FROM a WHERE id / 10 = 1
SELECT count(distance(CASE id / 10 WHEN 1 THEN ra END, 0, 10, 0)) FROM a
  -- SELECT count(*) FROM a WHERE id / 10 = 1

-- A subquery sees a column of the outer row in the type that its union has settled on.
SELECT m FROM (SELECT n AS m FROM a UNION ALL SELECT mag FROM b) u WHERE EXISTS (SELECT 1 FROM b WHERE b.id = u.m)

-- Several aggregates, of which some are DISTINCT
SELECT band, sum(CAST(mag AS DECIMAL(4, 2))), count(DISTINCT n) FROM a GROUP BY band
SELECT band, stddev(DISTINCT mag), stddev_pop(DISTINCT n), var_samp(DISTINCT n), avg(n) FROM a GROUP BY band

-- An alias that is spelled as DataFusion names an aggregate is not taken for that aggregate.
SELECT band, -max(id) AS "max(a.id)" FROM a GROUP BY band ORDER BY max(id)
SELECT -max(id) AS "max(a.id)", -max(id) - 1 AS "max((a.id))" FROM a GROUP BY band ORDER BY max(id) + 1
SELECT * FROM (SELECT -min(id) AS "min(a.id)" FROM a GROUP BY band HAVING min(id) >= 0 ORDER BY min(id) LIMIT 2) q
SELECT -max(id) AS "count(Int64(1))" FROM a GROUP BY band ORDER BY count(*), 1
SELECT max(id) AS "max(a.id)" FROM a GROUP BY band ORDER BY max(a.id) DESC

-- An alias does not hide a column of a subquery with no name from an aggregate, a HAVING or a QUALIFY.
SELECT band, -sum(id) AS id FROM (SELECT band, id FROM a) GROUP BY band ORDER BY sum(id), band
SELECT band, -sum(p) AS p FROM (SELECT band, id AS p FROM a) GROUP BY band HAVING sum(p) > 0 ORDER BY sum(p), band
SELECT -id AS id FROM (SELECT id FROM a) ORDER BY rank() OVER (ORDER BY id)
SELECT -n AS n, count(*) FROM (SELECT n FROM a) JOIN b USING (n) GROUP BY n HAVING n > 3
SELECT -id AS id FROM (SELECT id FROM a) JOIN b USING (id) QUALIFY row_number() OVER (ORDER BY id) < 3

-- An alias is not taken for an aggregate that is called by another of its names.
SELECT band, -max(id) AS "avg(a.id)" FROM a GROUP BY band ORDER BY mean(id)
SELECT band, -max(id) AS "stddev(a.id)" FROM a GROUP BY band ORDER BY stddev_samp(id), band

-- A table's name means that table, and not one inside a subquery with no name.
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM (SELECT id, n FROM a WHERE f) WHERE n = a.n + 1)
SELECT id, (SELECT count(*) FROM (SELECT band FROM a WHERE f) WHERE band = a.band) FROM a
SELECT a.id FROM b a WHERE EXISTS (SELECT 1 FROM (SELECT * FROM (SELECT * FROM a)) WHERE n = a.id)
SELECT id FROM a WHERE id IN (SELECT id FROM c UNION SELECT 99) OR EXISTS (SELECT 1 FROM (SELECT n FROM a) WHERE n > a.n + 5)

-- Subqueries with no name may read the same table, or compute columns of the same name.
SELECT n, m FROM a JOIN (SELECT band, avg(mag) AS m FROM a GROUP BY band) USING (band)
SELECT * FROM (SELECT id FROM a) JOIN (SELECT id, n FROM a) USING (id)
SELECT * FROM (SELECT max(mag) AS p FROM a), (SELECT max(n) AS p FROM b)
SELECT * FROM (SELECT count(*) FROM a), (SELECT count(*) FROM b), (VALUES (1)), (VALUES (2))
SELECT p FROM (SELECT id + 1 AS p FROM a) JOIN (SELECT id AS p FROM b UNION SELECT id FROM c) USING (p)

-- An ORDER BY may name a table's column, though an alias has that name too.
SELECT -id AS n, n AS id FROM a ORDER BY a.n, a.id
SELECT round(mag) AS mag, id FROM a ORDER BY a.mag DESC, id LIMIT 9 OFFSET 2
SELECT a.id, a.mag - b.mag AS mag FROM a JOIN b ON a.n = b.n ORDER BY mag, a.mag, b.id, a.id
SELECT max(id) AS n FROM a GROUP BY n ORDER BY -a.n
SELECT count(*) AS n FROM a JOIN b ON a.id = b.id GROUP BY b.n, abs(a.n) ORDER BY abs(a.n), 1
SELECT * FROM (SELECT -id AS id FROM a ORDER BY a.id LIMIT 3) q
SELECT * FROM ((SELECT -id AS id FROM a ORDER BY a.id) LIMIT 3) q
  -- SELECT * FROM (SELECT -id FROM a ORDER BY a.id LIMIT 3) q
WITH w AS (SELECT -id AS id FROM a ORDER BY a.id LIMIT 3) SELECT * FROM w UNION ALL (SELECT n AS id FROM b ORDER BY b.id LIMIT 2)
SELECT id FROM b WHERE id IN (SELECT id + 1 AS id FROM a ORDER BY a.id DESC LIMIT 20)

-- A DISTINCT may be sorted by what it computes.
SELECT DISTINCT floor(mag) FROM a ORDER BY floor(mag) DESC
SELECT DISTINCT band, a.n % 2 AS n FROM a ORDER BY band, a.n % 2
SELECT DISTINCT -n AS n FROM a ORDER BY -n
  -- SELECT DISTINCT -n AS k FROM a ORDER BY -k

-- A USING in a subquery takes no column out of another query's *.
SELECT * FROM a JOIN b ON a.n = b.n WHERE a.id IN (SELECT a.id FROM a JOIN b USING (id))
WITH w AS (SELECT id AS k FROM a JOIN b USING (id)) SELECT * FROM a JOIN b ON a.n = b.n JOIN w ON k = a.id
SELECT * FROM (SELECT x.id FROM a x JOIN b y USING (id)) x JOIN (SELECT id FROM b) y ON x.id = y.id + 1
SELECT * FROM (SELECT a.id, b.id FROM a JOIN b USING (id))
SELECT * FROM a JOIN b ON a.n = b.n WHERE a.id IN (SELECT a.id FROM a LEFT SEMI JOIN b USING (id))
  -- SELECT * FROM a JOIN b ON a.n = b.n WHERE a.id IN (SELECT id FROM b)
SELECT * FROM a JOIN b ON a.n = b.n WHERE a.id > ALL (SELECT a.n FROM a JOIN b USING (n)) AND EXISTS (SELECT * FROM a NATURAL JOIN (SELECT 1 AS id) b)
SELECT id FROM c WHERE EXISTS (SELECT DISTINCT a.n FROM a JOIN b USING (id) WHERE b.n = c.n)
SELECT id FROM c WHERE n > ANY (SELECT DISTINCT a.n FROM a JOIN b USING (id) WHERE b.band = c.band)
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM a JOIN b USING (id) WHERE b.n = c.n LIMIT 1)
SELECT id, (SELECT count(*) FROM a JOIN b USING (id) WHERE b.n = c.n) FROM c

-- Aggregates, windows and groups that differ only in their subqueries
SELECT count(*) FILTER (WHERE id IN (SELECT id FROM b)) p, count(*) FILTER (WHERE id IN (SELECT id FROM c)) q FROM a
SELECT sum(CASE WHEN id IN (SELECT id FROM b) THEN 1 END), sum(CASE WHEN n IN (SELECT id FROM b) THEN 1 END) FROM a
SELECT sum(n - (SELECT max(id) FROM b)) FROM a HAVING sum(n - (SELECT max(id) FROM b WHERE id < 9)) > -1000
SELECT id, sum(n - (SELECT max(id) FROM b)) OVER () p, sum(n - (SELECT max(id) FROM b WHERE id < 9)) OVER () q FROM a
SELECT id IN (SELECT id FROM b) p, id IN (SELECT id FROM c) q, count(*) FROM a GROUP BY 1, 2 ORDER BY p, q
SELECT n > (SELECT avg(n) FROM b) p, count(*) FROM a GROUP BY n > (SELECT avg(n) FROM b WHERE n < 4), n > (SELECT avg(n) FROM b)
SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b), (SELECT count(*) FROM c)
SELECT band, bit_xor(DISTINCT n), bit_xor(n), avg(mag) FROM a GROUP BY band

-- A column of text keeps its time of day beside a date, and a constant its places among the decimals of a VALUES.
SELECT id FROM a WHERE CAST(t AS TEXT) > DATE '2021-01-01'
  -- SELECT id FROM a WHERE t > '2021-01-01'
SELECT id FROM a WHERE CAST(t AS DATE) BETWEEN '20210101' AND '9999-12-31'
  -- SELECT id FROM a WHERE t >= '2021-01-01'
VALUES (CAST(1.5 AS DECIMAL(3, 1))), ('17.355')
  -- VALUES (1.5), (17.355)

-- A time may leave out its seconds, and may share a column with a date of any year.
SELECT id FROM a WHERE t > TIMESTAMP '2021-01-01 04:00'
SELECT id FROM a WHERE CAST(t AS TIMESTAMP) > '2021-01-01T04:00'
SELECT id, coalesce(CAST(t AS TIMESTAMP(6)), DATE '9999-12-31') FROM a
SELECT id, CASE WHEN n > 2 THEN DATE '1066-10-14' ELSE CAST(t AS TIMESTAMP(6)) END FROM a
SELECT CAST(t AS TIMESTAMP(6)) FROM a UNION SELECT DATE '9999-12-31'

-- A * has a column that a join shares in the first table's place, whatever the tables are called.
SELECT * FROM b JOIN a USING (id)
SELECT * FROM (SELECT id, n FROM a) z JOIN (SELECT id, dec FROM b) y USING (id) UNION ALL SELECT * FROM (SELECT id, n FROM a) x JOIN (SELECT id, dec FROM c) y USING (id)
SELECT * FROM c JOIN (SELECT id FROM b) USING (id) JOIN (SELECT id + 0 AS id, n AS k FROM a) USING (id)
SELECT * FROM (SELECT id, n FROM c) z NATURAL JOIN (SELECT id, mag FROM b) y
SELECT * FROM c JOIN (b JOIN a USING (id)) USING (id)
SELECT * EXCLUDE (id, mag) FROM b JOIN (SELECT id, n AS k FROM a) a USING (id)
SELECT * FROM b RIGHT SEMI JOIN a USING (id)
  -- SELECT * FROM a WHERE id IN (SELECT id FROM b)
SELECT a.n FROM a JOIN b USING (id) JOIN c USING (id) ORDER BY id
SELECT id FROM a WHERE n IN (SELECT a.n FROM a JOIN b USING (id) ORDER BY id LIMIT 3)

-- A subquery may use a column that the outer query's join shares.
SELECT n FROM a JOIN b USING (n) WHERE EXISTS (SELECT 1 FROM (SELECT id FROM c) q WHERE q.id = n + 20)
SELECT n, (SELECT count(*) FROM (SELECT n AS k FROM c) q WHERE k = n) FROM b JOIN a USING (n, band)
SELECT b.id FROM b JOIN a USING (n) WHERE b.id IN (SELECT n + 20 FROM (SELECT c.n, c.id AS k FROM (SELECT * FROM c)) q)
  -- SELECT b.id FROM b JOIN a USING (n) WHERE b.id IN (SELECT n + 20 FROM c)
SELECT b.id FROM b JOIN a USING (n) WHERE b.id IN (SELECT n + 20 FROM (SELECT 1 AS k, c.* FROM (SELECT * FROM c)) q)
  -- SELECT b.id FROM b JOIN a USING (n) WHERE b.id IN (SELECT n + 20 FROM c)

-- A column is not taken for a key that was selected only to be sorted by.
SELECT id AS "(sort key 0)", -n AS n FROM a ORDER BY a.n, 1

-- A column of text is read in every spelling of a date, and keeps its time of day in a CASE or a UNION too.
SELECT id FROM (SELECT id, t, CASE WHEN f THEN '20210101' ELSE '2021-1-5' END AS night FROM a) WHERE night > CAST(t AS DATE)
  -- SELECT id FROM a WHERE CASE WHEN f THEN DATE '2021-01-01' ELSE DATE '2021-01-05' END > CAST(t AS DATE)
SELECT id FROM a WHERE CAST(t AS DATE) IN (SELECT CASE WHEN f THEN '20210101' ELSE CAST(t AS TEXT) END FROM b)
  -- SELECT id FROM a WHERE CAST(t AS DATE) = '2021-01-01'
SELECT CAST(t AS DATE) FROM a UNION SELECT CAST(t AS TEXT) FROM b
  -- SELECT CAST(t AS DATE) FROM a UNION SELECT t FROM b
SELECT CASE WHEN f THEN CAST(t AS DATE) ELSE CAST(t AS TEXT) END FROM a
  -- SELECT CASE WHEN f THEN CAST(t AS DATE) ELSE t END FROM a
SELECT CAST(day AS TEXT) FROM (SELECT CAST(t AS DATE) AS day FROM c UNION SELECT '20200101')
  -- SELECT CAST(t AS DATE)::TEXT FROM c UNION SELECT '2020-01-01'

-- Two things with one name
SELECT ra, * FROM a
SELECT n, a.*, a.n, (n) FROM a ORDER BY n DESC, id
SELECT DISTINCT n, n, n + 1, n + 1 FROM a ORDER BY n + 1
SELECT n, count(*), n, count(*) FROM a GROUP BY 3 HAVING n > 2 ORDER BY 4, 1
SELECT id, * FROM b JOIN a USING (id)
SELECT *, -id AS id FROM a ORDER BY a.id
SELECT a.n, -n AS n FROM a GROUP BY n HAVING n > 5
SELECT ra AS a, -id AS id FROM a ORDER BY a.id
SELECT * FROM (SELECT ra AS a, -id AS id FROM a ORDER BY a.id LIMIT 3)
SELECT -id AS "a.id" FROM a ORDER BY a.id
SELECT (SELECT count(*) FROM b), count(*) FROM a
SELECT max(n), (SELECT max(n) FROM a WHERE n < 5) FROM a
SELECT id, n FROM a UNION SELECT id, id FROM b
SELECT id, n FROM a UNION ALL SELECT n + 1, id FROM b
SELECT id, id FROM a UNION SELECT n, id FROM b ORDER BY 2, 1
SELECT n, n FROM a EXCEPT SELECT 1, 1
WITH w AS (SELECT 1 AS n) SELECT * FROM (WITH w AS (SELECT 2 AS n) SELECT n FROM w) q, w
WITH w AS (SELECT 1 AS n) SELECT * FROM (WITH v AS (SELECT n FROM w), w AS (SELECT n + 1 AS n FROM w), u AS (SELECT w.n FROM w) SELECT v.n AS p, x.n AS q, u.n AS r FROM v, w x, u)
WITH w AS (SELECT 1 AS n) SELECT n, (WITH w AS (SELECT n + 1 AS n FROM w) SELECT n + (WITH w AS (SELECT n * 10 AS n FROM w) SELECT n FROM w) FROM w) AS m FROM w
SELECT id, sum(id) OVER v, sum(id) OVER w FROM a WINDOW v AS (PARTITION BY id > (SELECT max(id) FROM a)), w AS (PARTITION BY id > (SELECT max(id) FROM a WHERE id < 9))

-- A key of a GROUP BY ALL that has a name
SELECT n % 3 AS k, count(*) FROM a GROUP BY ALL HAVING k > 1
SELECT n AS k, band, max(mag) + 1 AS m FROM a GROUP BY ALL HAVING n > 1 ORDER BY n, band
SELECT 1 + 1 AS two, n, count(*) FROM a GROUP BY ALL ORDER BY n

-- The default of a column of dates may be a date in quotes, or a null.
SELECT id, lag(CAST(t AS DATE), 1, '2021-01-01') OVER (ORDER BY id), lead(CAST(t AS DATE), 1, NULL) OVER (ORDER BY id) FROM a

-- A subquery that uses the row is a key of a GROUP BY ALL, and no constant.
SELECT EXISTS (SELECT 1 FROM b WHERE b.id = a.id + 1) AS m, count(*) FROM a GROUP BY ALL
SELECT (SELECT max(n) FROM b WHERE b.id = a.id) AS m, count(*) FROM a GROUP BY ALL
SELECT 3 IN (SELECT n FROM b WHERE b.id = k) AS m, 1 + 1, count(*) FROM (SELECT id AS k FROM a) GROUP BY ALL
SELECT EXISTS (SELECT 1 FROM b WHERE b.id = a.id) AS m, count(*) FROM a WHERE id < 0 GROUP BY ALL
SELECT (SELECT max(n) FROM b WHERE b.id = a.id) AS m, count(*) FROM a GROUP BY ALL UNION ALL SELECT 7, count(*) FROM b GROUP BY 1
SELECT (SELECT max(n) FROM b WHERE b.id = x.c) AS m, count(*) FROM (SELECT (SELECT min(id) FROM b) AS c FROM a WHERE id > 1 OR f GROUP BY 1) x GROUP BY ALL

-- A quoted day stays a date in a UNION, wherever its side has it from.
SELECT d + 1 FROM (SELECT CAST(t AS DATE) AS d FROM a UNION ALL VALUES ('2021-01-01'), (NULL), ('2021-1-5'))
  -- SELECT CAST(t AS DATE) + 1 FROM a UNION ALL VALUES (DATE '2021-01-02'), (NULL), (DATE '2021-01-06')
SELECT d + 1 FROM (SELECT CAST(t AS DATE) AS d FROM a UNION ALL (SELECT '2021-01-01' FROM b ORDER BY id LIMIT 1))
  -- SELECT CAST(t AS DATE) + 1 FROM a UNION ALL SELECT DATE '2021-01-02'
SELECT d + 1, id FROM (SELECT CAST(t AS DATE) AS d, id FROM a UNION ALL BY NAME SELECT 1 AS id, '2021-01-01' AS d)
  -- SELECT CAST(t AS DATE) + 1, id FROM a UNION ALL SELECT DATE '2021-01-02', 1
SELECT CAST(t AS DATE) FROM a UNION ALL VALUES ('2021-01-01'), ('2021-01-01 12:00:00')
  -- SELECT CAST(t AS DATE) FROM a UNION ALL VALUES (TIMESTAMP '2021-01-01'), (TIMESTAMP '2021-01-01 12:00:00')

-- The floor or the ceiling of a choice of decimals may be an item of a list.
SELECT id FROM (SELECT id, CAST(mag AS DECIMAL(4, 2)) AS m FROM a) WHERE m IN (floor(coalesce(m, m, CAST(4 AS DECIMAL(4, 2)))), 15.25)
SELECT id FROM (SELECT id, CAST(mag AS DECIMAL(4, 2)) AS m FROM a) WHERE m NOT IN (ceil(coalesce(m, m, CAST(4 AS DECIMAL(4, 2)))), 15.25)

-- A subquery may be a key in any spelling, and be used in a HAVING.
SELECT (SELECT max(n) FROM b WHERE b.id = a.id) AS m, count(*) FROM a GROUP BY 1 HAVING m > 2 ORDER BY m
SELECT (SELECT max(n) FROM b WHERE b.id = a.id), (SELECT max(n) FROM b WHERE b.id = a.n), count(*) FROM a GROUP BY ALL
SELECT count(*) FROM a GROUP BY (SELECT count(*) FROM b WHERE b.n = a.n)
SELECT EXISTS (SELECT 1 FROM b WHERE b.id = a.id + 1) AS m, count(*) FROM a GROUP BY ALL HAVING m
SELECT (SELECT max(n) FROM b WHERE b.id = a.id) AS m, f, (SELECT min(n) FROM b) + count(*) FROM a GROUP BY ALL HAVING m > 2

-- An aggregate in an ORDER BY is not taken for the column of a subquery that is a key.
SELECT (SELECT count(*) FROM b) AS k, f, count(*) FROM a GROUP BY 1, 2 ORDER BY count(*)
SELECT (SELECT max(id) FROM a) + 1 AS k, band, count(*) FROM a GROUP BY 1, 2 ORDER BY max(id) + 1
SELECT (SELECT count(*) FROM b WHERE b.n = a.n) AS k, count(*) FROM a GROUP BY ALL ORDER BY count(*), k

-- The default of lag or lead is not cut to fit its column.
SELECT id, big - lag(big, 1, 0.0) OVER (ORDER BY id), big - lag(big, 1, -1.0) OVER (ORDER BY id) FROM (SELECT id, id + 4611686018427387904 AS big FROM a)
SELECT id, lag(DATE '2500-01-01', 1, TIMESTAMP '2021-01-01 00:00:00') OVER (ORDER BY id) FROM a
SELECT id, lag(n, 1, 1.5) OVER (ORDER BY id) FROM a
  -- SELECT id, lag(n::DOUBLE, 1, 1.5) OVER (ORDER BY id) FROM a
SELECT id, 2 * lead(CAST(n AS DECIMAL(5, 1)), 1, CAST(0.125 AS DECIMAL(4, 3))) OVER (ORDER BY id) FROM a
  -- SELECT id, 2 * lead(n::DOUBLE, 1, 0.125) OVER (ORDER BY id) FROM a
SELECT id, lag(CAST(t AS DATE), 1, TIMESTAMP '2021-01-01 06:00:00') OVER (ORDER BY id) FROM a
  -- SELECT id, lag(t::DATE::TIMESTAMP, 1, TIMESTAMP '2021-01-01 06:00:00') OVER (ORDER BY id) FROM a

-- A subquery that has no AS does not hide the table's column from an ORDER BY.
SELECT (SELECT n FROM b ORDER BY id LIMIT 1), id FROM a ORDER BY n, id
SELECT ((SELECT n FROM b ORDER BY id LIMIT 1)), id FROM a ORDER BY a.n + 0, id LIMIT 7
SELECT DISTINCT (SELECT max(n) FROM b), band FROM a WHERE n > (SELECT min(n) FROM b) ORDER BY 1, band
(SELECT (SELECT n FROM b ORDER BY id LIMIT 1), id FROM a) ORDER BY n, id
((SELECT (SELECT n FROM b ORDER BY id LIMIT 1), id FROM a LIMIT 99)) ORDER BY n, id
SELECT +(SELECT n FROM b ORDER BY id LIMIT 1), id FROM a ORDER BY n, id
SELECT DISTINCT ON (n) (SELECT n FROM b ORDER BY id LIMIT 1) FROM a
SELECT n FROM (SELECT (SELECT n FROM b ORDER BY id LIMIT 1), n FROM a) x

-- An ORDER BY after brackets means what it would inside them.
(SELECT (SELECT count(*) FROM b), band FROM a GROUP BY band) ORDER BY count(*), band
((SELECT -id AS n FROM a)) ORDER BY a.n, id LIMIT 9 OFFSET 2
SELECT id FROM a WHERE id IN ((SELECT id FROM b) ORDER BY n DESC, id LIMIT 5)
(SELECT id FROM a ORDER BY id LIMIT 9) ORDER BY id DESC

-- Read as a table, a query has the names of its subqueries' columns.
SELECT x.n FROM (SELECT (SELECT n FROM b ORDER BY id LIMIT 1), id FROM a GROUP BY id) x
  -- SELECT (SELECT n FROM b ORDER BY id LIMIT 1) FROM a
WITH w AS (SELECT (SELECT n FROM b ORDER BY id LIMIT 1), id FROM a ORDER BY n, id LIMIT 3) SELECT n, id FROM w
  -- SELECT (SELECT n FROM b ORDER BY id LIMIT 1), id FROM a WHERE id IN (SELECT id FROM a ORDER BY n, id LIMIT 3)

-- The same subquery may be a key twice.
SELECT (SELECT max(n) FROM b WHERE b.id = a.id) k, (SELECT max(n) FROM b WHERE b.id = a.id) l, f, count(*) FROM a GROUP BY ALL
SELECT (SELECT max(n) FROM b WHERE b.id = a.id) k, (SELECT max(n) FROM b WHERE b.id = a.id) l, count(*) FROM a GROUP BY k, 2
SELECT n IN (SELECT n FROM c) k, n IN (SELECT n FROM c) l, f, count(*) FROM a GROUP BY ALL

-- The place of a value that is computed from groups is a key, even if it has no AS.
SELECT band, max(n) - min(n) FROM a GROUP BY band ORDER BY 2, 1
SELECT band, round(avg(mag), 2) FROM a GROUP BY ALL ORDER BY 2 DESC, band LIMIT 4
(SELECT n + 1, count(*) FROM a GROUP BY n) ORDER BY 1
SELECT max(n) - min(n) FROM a ORDER BY 1
SELECT -n AS n, n + 1 FROM a GROUP BY a.n ORDER BY 2
SELECT band, 7, rank() OVER (ORDER BY max(mag)) FROM a GROUP BY band ORDER BY 2, 3 DESC, 3, 1
SELECT DISTINCT count(*) / 2 FROM a GROUP BY n ORDER BY 1 DESC
SELECT band, count(*) * 1.0 / (SELECT count(*) FROM a) FROM a GROUP BY 1 ORDER BY 2, 1
SELECT * FROM (SELECT band, sum(id) + 1 FROM a GROUP BY band ORDER BY 2 DESC, 1 LIMIT 3) x
SELECT id FROM a WHERE n IN (SELECT n + 1 FROM b GROUP BY n ORDER BY 1 LIMIT 3)
SELECT 0 UNION ALL (SELECT sum(id) + 1 FROM a GROUP BY band ORDER BY 1 LIMIT 3)
SELECT *, count(*) + 1 FROM (SELECT band FROM a) x GROUP BY band ORDER BY 2, 1
SELECT *, -count(*), n % 2, max(n) - n FROM (SELECT n, f FROM a) x GROUP BY n, f ORDER BY 4, 3, 1, 2
SELECT *, n + 1, -count(*) FROM (SELECT n FROM a) x GROUP BY ALL HAVING n + 1 > 3 ORDER BY 3, 2
SELECT * FROM (SELECT x.*, -count(*) FROM (SELECT n FROM a) x GROUP BY n ORDER BY 2, 1 LIMIT 3) y
SELECT band, rank() OVER (ORDER BY max(mag)) + 1 FROM a GROUP BY ALL ORDER BY 2, 1
  -- SELECT band, rank() OVER (ORDER BY max(mag)) + 1 FROM a GROUP BY band ORDER BY 2, 1

-- What is written just as a key of the groups means that key, though an AS has its column's name.
SELECT n / 2 AS bin, count(*) AS n FROM a GROUP BY n / 2 ORDER BY n / 2
SELECT floor(mag / 2) AS mag, count(*) FROM a GROUP BY floor(mag / 2) ORDER BY floor(mag / 2) DESC, 2
SELECT -n AS n, n + 1 FROM a GROUP BY ALL ORDER BY n + 1
SELECT -n AS n, count(*) FROM a GROUP BY 1 ORDER BY -n
SELECT -n AS n, abs(n - 20) AS far FROM a GROUP BY n, abs(n - 20) ORDER BY 2 * abs(n - 20) LIMIT 4
SELECT -max(id) AS n, n + 1 FROM a GROUP BY n + 1 ORDER BY n + 1
(WITH w AS (SELECT n FROM a) SELECT -n AS n, n + 1 FROM w GROUP BY ALL) ORDER BY n + 1
SELECT -n AS n, n + 1 FROM a GROUP BY ALL ORDER BY a.n + 1
SELECT n AS n, n % 3 FROM a GROUP BY ALL ORDER BY n % 3, -n
  -- SELECT n, n % 3 FROM a GROUP BY n ORDER BY n % 3, -n

-- A name that two tables have means the selected column, even inside a key.
(SELECT a.n FROM a JOIN b ON a.n < b.n) ORDER BY -n
  -- SELECT a.n FROM a JOIN b ON a.n < b.n ORDER BY -a.n
SELECT DISTINCT b.n FROM a JOIN b ON a.n < b.n ORDER BY -n
  -- SELECT DISTINCT b.n FROM a JOIN b ON a.n < b.n ORDER BY -b.n
SELECT id FROM a JOIN b USING (id) ORDER BY -id
SELECT * FROM (SELECT id, n FROM a) x JOIN (SELECT id, mag FROM b) y USING (id) ORDER BY -id

-- A column that a join shares may be negated in any clause.
SELECT -n, count(*) FROM a JOIN b USING (n) GROUP BY -n
SELECT n, count(*) FROM b JOIN a USING (n) GROUP BY n HAVING -n < -3
SELECT n, rank() OVER (ORDER BY n) AS r FROM b JOIN a USING (n) QUALIFY -n < -3 AND r > 0
SELECT n, n + 1, count(*) FROM (SELECT n FROM b) y NATURAL JOIN (SELECT n, f FROM a) x GROUP BY n, n + 1 HAVING -n < -3
SELECT b.n, count(*) FROM a JOIN b USING (n) GROUP BY n HAVING -n < -3
  -- SELECT b.n, count(*) FROM a JOIN b USING (n) GROUP BY b.n HAVING -b.n < -3

-- A part of a sort key may be a key of the groups that has a subquery.
SELECT * EXCLUDE (mag), floor(mag - (SELECT min(mag) FROM a)) FROM (SELECT id % 2 AS odd, mag FROM a) GROUP BY 1, 2 ORDER BY -floor(mag - (SELECT min(mag) FROM a)), odd
  -- SELECT odd, k FROM (SELECT id % 2 AS odd, floor(mag - (SELECT min(mag) FROM a)) AS k FROM a) GROUP BY odd, k ORDER BY -k, odd
SELECT DISTINCT *, count(*) AS n FROM (SELECT id % 7 AS k FROM a) s GROUP BY 1 ORDER BY count(*), k
SELECT DISTINCT *, count(*) FROM (SELECT id % 7 AS k FROM a) s GROUP BY 1 ORDER BY count(*) DESC, k
SELECT DISTINCT s.*, count(*) AS n, max(k) AS m FROM (SELECT id % 7 AS k FROM a) s GROUP BY k ORDER BY -count(*), max(k)
SELECT DISTINCT * EXCLUDE (mag), floor(mag - (SELECT min(mag) FROM a)) FROM (SELECT id % 2 AS odd, mag FROM a) GROUP BY 1, 2 ORDER BY -abs(floor(mag - (SELECT min(mag) FROM a))), odd
  -- SELECT odd, k FROM (SELECT id % 2 AS odd, floor(mag - (SELECT min(mag) FROM a)) AS k FROM a) GROUP BY odd, k ORDER BY -abs(k), odd
SELECT * FROM (SELECT * EXCLUDE (mag), floor(mag - (SELECT min(mag) FROM a)) AS k FROM (SELECT id % 2 AS odd, mag FROM a) GROUP BY 1, 2 ORDER BY floor(mag - (SELECT min(mag) FROM a)) * (SELECT -min(mag) FROM b), odd LIMIT 3) ORDER BY 1, 2
  -- SELECT * FROM (SELECT odd, k FROM (SELECT id % 2 AS odd, floor(mag - (SELECT min(mag) FROM a)) AS k FROM a) GROUP BY odd, k ORDER BY -k, odd LIMIT 3) ORDER BY 1, 2
SELECT count(*) FROM a GROUP BY floor(mag - (SELECT min(mag) FROM a)) ORDER BY -floor(mag - (SELECT min(mag) FROM a))
  -- SELECT count(*) FROM (SELECT floor(mag - (SELECT min(mag) FROM a)) AS k FROM a) GROUP BY k ORDER BY -k
SELECT floor(mag - (SELECT min(mag) FROM a)), count(*) FROM a GROUP BY 1 ORDER BY floor(mag - (SELECT min(mag) FROM a)) * (SELECT -min(mag) FROM b)
  -- SELECT k, count(*) FROM (SELECT floor(mag - (SELECT min(mag) FROM a)) AS k FROM a) GROUP BY k ORDER BY -k
SELECT floor(mag - (SELECT min(mag) FROM a)) AS k, count(*) FROM a GROUP BY k ORDER BY -floor(mag - (SELECT min(mag) FROM a))
  -- SELECT k, count(*) FROM (SELECT floor(mag - (SELECT min(mag) FROM a)) AS k FROM a) GROUP BY k ORDER BY -k
SELECT n IN (SELECT n FROM c), count(*) FROM a GROUP BY ALL ORDER BY NOT (n IN (SELECT n FROM c))
  -- SELECT k, count(*) FROM (SELECT n IN (SELECT n FROM c) AS k FROM a) GROUP BY k ORDER BY NOT k

-- A subquery in a key that is also selected is not taken for an aggregate or a group.
SELECT band, avg(mag), avg(mag) - (SELECT avg(mag) FROM a) FROM a GROUP BY band ORDER BY avg(mag) - (SELECT avg(mag) FROM a), band
SELECT (SELECT max(n) FROM b) k, id, id + (SELECT max(n) FROM b WHERE b.id = a.id) FROM a GROUP BY 1, id ORDER BY id + (SELECT max(n) FROM b WHERE b.id = a.id), id
SELECT (SELECT max(n) FROM b) k, id, id * (SELECT max(n) FROM b WHERE n < 0) FROM a GROUP BY 1, id ORDER BY id * (SELECT max(n) FROM b WHERE n < 0), id DESC
SELECT *, avg(mag), avg(mag) - (SELECT avg(mag) FROM a) FROM (SELECT mag FROM a) a GROUP BY mag ORDER BY avg(mag) - (SELECT avg(mag) FROM a) DESC

-- A part of a sort key that is selected under a column's name is not taken for that column.
SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY n * 2 ORDER BY sum(id) * 2, 1
SELECT n * 2, SUM(a.id) AS n FROM a GROUP BY 1 HAVING count(*) > 1 ORDER BY sum(id) * 2, 1
SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY ALL ORDER BY sum(id) * 2, b
SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY n, n * 2 ORDER BY sum(id) * 2, 1
SELECT n * 2 AS b, sum(id) + 1 AS n FROM a GROUP BY b ORDER BY (sum(id) + 1) * 2, 1
SELECT -n, id AS n FROM a GROUP BY -a.n, id ORDER BY -id
SELECT -n AS n FROM a GROUP BY -a.n ORDER BY -(-a.n)
SELECT n + id, max(mag) AS n, min(ra) AS id FROM a GROUP BY 1 ORDER BY max(mag) + min(ra), 1
SELECT abs(n), rank() OVER (ORDER BY sum(id)) AS n FROM a GROUP BY 1 ORDER BY abs(rank() OVER (ORDER BY sum(id))), 1
SELECT * FROM (SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY 1 ORDER BY sum(id) * 2, 1 LIMIT 3) x
WITH x AS (SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY 1 ORDER BY sum(id) * 2, 1 LIMIT 3) SELECT n, b FROM x
(SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY 1 ORDER BY sum(id) * 2, 1 LIMIT 5) ORDER BY 1
SELECT 1, 2 UNION ALL (SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY 1 ORDER BY sum(id) * 2, 1 LIMIT 3)
SELECT * EXCLUDE (n), n * 2, sum(n) AS n FROM (SELECT band, n FROM a) x GROUP BY 1, 2 ORDER BY sum(n) * 2, 1, 2
SELECT n * 2 AS b, sum(id) AS n FROM (SELECT n + 1 AS n, id FROM a) GROUP BY 1 ORDER BY sum(id) * 2, 1
SELECT n * 2 AS b, m AS n FROM (SELECT n + 1 AS n, id AS m FROM a) ORDER BY m * 2
SELECT n * 2 AS b, id AS n FROM a ORDER BY id * 2
SELECT DISTINCT n * 2 AS b, sum(id) AS n FROM a GROUP BY 1 ORDER BY n + 1, 1
  -- SELECT n * 2 AS b, sum(id) AS n FROM a GROUP BY 1 ORDER BY 2, 1
SELECT floor(mag) AS bin, avg(mag) AS mag FROM a GROUP BY bin ORDER BY -count(*), bin
SELECT floor(mag) AS mag, count(*) FROM a GROUP BY floor(mag) ORDER BY floor(mag)

-- A column that a join shares has the first table's type, whichever table's is selected.
SELECT y.n FROM a JOIN (SELECT n * 1e0 AS n FROM b) y USING (n) GROUP BY y.n HAVING max(n) / 2 = 1
SELECT y.n FROM a NATURAL JOIN (SELECT n * 1e0 AS n FROM b) y GROUP BY y.n HAVING n / 2 = 1
  -- SELECT a.n FROM a JOIN b USING (n) GROUP BY a.n HAVING a.n / 2 = 1
SELECT y.n, count(*) FROM a JOIN (SELECT n * 1e0 AS n FROM b) y USING (n) GROUP BY n HAVING n / 2 = 1
  -- SELECT a.n, count(*) FROM a JOIN b USING (n) GROUP BY a.n HAVING a.n / 2 = 1
SELECT y.n FROM a JOIN (SELECT n * 1e0 AS n FROM b) y USING (n) QUALIFY rank() OVER (ORDER BY n / 2) = 1
SELECT y.n FROM a JOIN (SELECT n * 1e0 AS n FROM b) y USING (n) GROUP BY y.n ORDER BY max(n) / 2, y.n DESC
SELECT y.n FROM a JOIN (SELECT n * 1e0 AS n FROM b) y USING (n) ORDER BY n / 2, y.n DESC
SELECT DISTINCT ON (n / 2) y.n FROM a JOIN (SELECT n * 1e0 AS n FROM b) y USING (n) ORDER BY a.n / 2, y.n
SELECT -n FROM (a JOIN b USING (n))
SELECT -n, a.id FROM (a JOIN b USING (n)) WHERE -n < -3
SELECT -n FROM a NATURAL JOIN (SELECT n FROM b) y WHERE -n < -3
SELECT n AS n FROM a JOIN b USING (n) ORDER BY -n
SELECT n AS n, count(*) FROM (a JOIN b USING (n)) GROUP BY n ORDER BY -n
SELECT id FROM c WHERE EXISTS (SELECT 1 FROM (SELECT n FROM a) x NATURAL JOIN b WHERE n > 10)
SELECT id FROM c WHERE NOT EXISTS (SELECT 1 FROM a NATURAL JOIN b WHERE n > 2)
SELECT id FROM c WHERE id IN (SELECT n * 5 FROM a JOIN b USING (n) CROSS JOIN (SELECT 1) t)
