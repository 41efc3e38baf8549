-- Writes deadlines.parquet. Run it in this folder: duckdb < deadlines.sql
COPY (
  SELECT *, 1799000000000 AS millis, MAP {'z': 1799000000} AS stray
  FROM (VALUES
    ('u1', MAP {'b': '2', 'a': '1'}, MAP {'a': NULL, 'b': 1799000000}, NULL,
     [{'gone': 1799000000, 'value': '2', 'name': 'b'}, {'gone': NULL, 'value': '1', 'name': 'a'}],
     [{'gone': 1799000000, 'segment': 'b'}, {'gone': NULL, 'segment': 'a'}]),
    ('u2', NULL, NULL, NULL, NULL, []),
    ('u3', MAP {'c': '3'}, MAP {}, 1799000002,
     [{'gone': 1799000001, 'value': '3', 'name': 'c'}],
     [{'gone': 1799000001, 'segment': 'c'}])
  ) AS t(key, tags, expires, until, entries, pairs)
) TO 'deadlines.parquet';
