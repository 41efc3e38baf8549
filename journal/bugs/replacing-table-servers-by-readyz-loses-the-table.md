# Replacing table servers as the manual said lost the table

**Found by:** An independent test of table servers.

**How it showed:** Three servers were replaced one at a time by machines with new names. Each answered `/readyz` within 4 s, with no rows. After the third, no node had the table.

**Cause:** Readiness counted only a server's own parts, and a newcomer gets none until the old server has been silent for a minute.
Two twins: readiness left out the chunks of the past and of edits, and a server that asked an origin which had yet to open a moved table was ready for good.

**Fix:** Each origin tells a server which holders have not answered since that server called. It is not ready while a part that it could join has such a holder. It waits for all retained chunks, and for a list of tables that is known to be complete. See [the design](../table-servers-ready.md).

**Test:** `PlacedStoriesTest.aServerThatReplacesAnotherIsReadyOnceItHasItsParts`, `aReplacementThatIsTooSmallIsNeverReady`, and for the other side `aServerThatIsAddedOrCanDoNoMoreIsReadyAtOnce`.

**Cost:** A replacement under a new name takes a minute, and the time to copy. So does a restart while another server is away, if there are more than three. Origins of 0.5.0 do not name the silent, so upgrade them first.
