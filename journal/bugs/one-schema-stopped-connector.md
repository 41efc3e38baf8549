# One schema stopped a connector for good

- **Found by** an independent test of what the connector assumes.
- **How it showed:** A deleted reference, or a hyphen in a namespace, ended every start.
- **Cause:** References were asked for without `deleted=true`, names were validated, and a schema that failed was fatal.
- **Fix:** Both kinds are read. A schema that still fails makes its records unusable.
- **Test:** `SchemaRegistryTest`.
