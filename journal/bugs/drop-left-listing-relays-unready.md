# A drop left each relay that listed the table unready

- **Found by** an independent test of the operator's tools.
- **How it showed:** `/readyz` stayed 503, and `check` said OK. It said nothing of a mistyped table either.
- **Cause:** A relay asked only about the tables that it held.
- **Fix:** It asks about each name on its list that the origins lack. A dropped one no longer counts, and `check` names any other.
- **Test:** `TableGrantsTest.aRelayStaysReadyWhenATableOnItsListIsDropped`.
