-- Writes lists.parquet and its two faulty kin. Run it in this folder: duckdb < lists.sql
COPY (
  SELECT 'u' || n AS key, CASE WHEN n % 5 > 0 THEN n END AS age,
    CASE WHEN n % 7 > 0 THEN range(n, n + n % 4) END AS ids,
    MAP {'a': n, 'b': NULL} AS scores,
    CASE WHEN n % 11 > 0 THEN [(n + i / 8)::FLOAT for i in range(n % 3 * 200)] END AS vector,
    [0.1::DOUBLE, -0.0::DOUBLE] AS doubles
  FROM range(40) AS t(n)
) TO 'lists.parquet' (COMPRESSION zstd);
COPY (SELECT 'u' AS key, [NULL::FLOAT] AS vector) TO 'null-float.parquet';
COPY (SELECT 'u' AS key, [1e99] AS vector) TO 'huge-float.parquet';
