# An empty list of ids, or a null in one, set a whole Kafka record aside

**Found by:** An independent test with other people's tools.

**How it showed:** A user with no segments gave a change with a `ttl` and no tag. The record was set aside with its other rules' changes, and a run of them stopped the connector. A null among the ids did the same.

**Cause:** The mapping passed on whatever a list gave.

**Fix:** `:each` and `names` skip nulls. A `set_tags` with no tags is left out, and a `put` with none loses its lifetime.

**Test:** `MappingTest.aListOfIdsIsASetThatMayBeEmpty`.
