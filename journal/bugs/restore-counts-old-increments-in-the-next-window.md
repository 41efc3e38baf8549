# A restore counts old increments in the next window

- **Found by** an independent test of earlier leads.
- **How it showed:** A counter was 10 where it had been 1, after its source sent the same records again.
- **Cause:** An increment is dated by its save, and not by its record.
- **Fix:** None yet. A source would have to give each record's time, and a change would have to apply by that. The log's time never falls, and a sweep may already have freed the window, so this needs new formats and a new rule for sweeps.
- **Test:** `StandbyRulesTest.recordsThatAreSentAgainAfterARestoreKeepTheirWindows`, which is expected to fail.

## With deadlines alone, no fix is possible

- **One run:** a source sends two old records again. Both have a `ttl` of an hour, and only the first one's deadline has passed. The second belongs to the closed window.
- **The other:** the first record is as old, but the second is new and has a shorter `ttl`. It must open a window.
- **Why not refuse both:** the requests are the same, and every feed that has fallen behind sends them.

## Left to try

The connector knows each record's time. Three designs were weighed, and none was built:

| Design | Obstacle |
|---|---|
| Date a write by its record | Sweeps and builds rely on times that never fall |
| The connector follows the windows | It does not know the window that the backup had open, so it would drop increments that count |
| The leader gives a late increment the deadline of its closed window | It needs each record's time on the wire, a view that shows expired tags, and sweeps that wait for lagging feeds. An increment that is already expired leaves no tag, so the leader must also remember those windows across elections |
