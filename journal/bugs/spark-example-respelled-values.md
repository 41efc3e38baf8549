# The Spark example changed values that are not text

**Found by:** An independent test with other people's tools.

**How it showed:** The bytes `v7` were served as `djc=`, and the double 3 as `3.0`, whose increments were then refused.

**Cause:** `toJSON()` has Spark's spellings.

**Fix:** The example refuses every type but strings, integers and booleans, which both spell alike.

**Test:** `spark-example-respells-values.py`, on real Spark.
