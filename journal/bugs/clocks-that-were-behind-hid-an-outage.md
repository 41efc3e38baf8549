# Clocks that were behind hid an outage

- **Found by** an independent test of the origins under faults.
- **How it showed:** All origins restarted, two with clocks that were hours behind. The log's time went on from before the outage, with no doubt. Expired tags were served as fresh, and a new tag expired early once the clocks were set.
- **Cause:** The time counted as sure if the middle clock had not passed it, however far behind that clock was, and whether or not any two agreed.
- **Fix:** It is sure if the latest clock is at that time, or if a majority agree within 10 s and have not passed it. Clocks that are behind the log do not count against one that has passed it.
  The first try left out the first case, and put a running origin beside one wrong clock in doubt. A majority that is wrong together still cannot be told from a right one.
- **Test:** `LeaderClockTest.clocksThatAreBehind…` and `clocksThatDriftedALittle…`, and the script `clocks-that-are-behind-hide-an-outage`.
- **Cost:** After an outage of all origins, clocks that all differ by over 10 s must be set before tables with deadlines take writes.
