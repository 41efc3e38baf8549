# A write in doubtful time was dated before the outage

- **Found by** an independent test of operators' tools.
- **How it showed:** `get --at-time`, for a moment in a lone origin's outage, showed a later write. `revert --since` found no change, and exited with 0.
- **Cause:** A table with no deadlines takes writes while the time lacks an outage, and nothing remembered which those were.
- **Fix:** The ledger records each such stretch in the past (`DoubtedTimes`), unless it had no change or lasted under 2 s. At first one was also forgotten if the time did not step at its end. A second reader saw that the step can come earlier, while the doubt goes on. A time within it gets `time_in_doubt`, with the ends to give instead, and `history` marks its changes.
  The plan was for a revert that begins there to take all its writes. That would revert more than was asked, so it is refused, and the operator states the wider period.
- **Test:** `PastReadersTest.aTimeWithinAnOutage…` and `aDoubtThatDatedNothing…`, and the script `write-in-doubtful-time-is-dated-before-the-outage`.
- **Cost:** A new field in the ledger, from `release-5-1` on. Stretches from before that are not known. While a doubt lasts, no time since its outage can be read.
