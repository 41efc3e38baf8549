# An unset Protobuf field overwrote a tag

- **Found by** an independent test of what the connector assumes.
- **How it showed:** A record without its optional cap changed the cap to the declared default.
- **Cause:** The decoder gave a declared default, where the manual says null.
- **Fix:** It gives null.
- **Test:** `DecodersTest.anUnsetOptionalFieldIsNullWhateverItsDefault`.
- **Cost:** A mapping that relied on the default must spell it with `:-`, or list null in its condition.
