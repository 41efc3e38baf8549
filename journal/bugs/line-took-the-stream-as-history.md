# Subscribers in line made those that an origin fed stale

- **Found by** an independent test of relays.
- **How it showed:** With no relay and no stand-in in reach, none of 70 subscribers was within 5 s, though the link had room for 22.
- **Cause:** One that waited in line was told to skip ahead, and fetched the gap as history. Only a fixed 32 MiB/s for each table limited that.
- **Fix:** While any wait in line, history for subscribers takes turns at a rate that falls when frames are delayed (`GapAnswers`). The 32 MiB/s now hold for all of a parent's tables together.
- **Test:** `CatchUpLimitTest`.
- **Cost:** At a full origin, catching up is slower. So it is at a parent with several tables that are all being caught up on.
- **Failed attempt:** At first short answers took turns too. Downloads then starved hosts that were adopting a table, which `StandInStoriesTest` showed.
