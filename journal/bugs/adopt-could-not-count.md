# `adopt` could not count the lost changes

- **Found by** `RestoreNightsTest`, once, on an overloaded machine.
- **How it showed:** It expected 5,094,540 changes to be given up, and `adopt` said that the number was unknown. The backup was 282 s old.
- **Cause:** The count needs an epoch that both the backup and a host's report list. A report listed the latest 16, and starved origins change their leader often. The logs of that run were not kept, so this cause is inferred. A host that has not seen the new catalog lists only one, but `adopt` waits 16 s for that.
- **Fix:** A host that awaits adoption reports all of its 256 epochs for two seconds in every fifteen. The origins remember them while its position stays the same.
- **Test:** `AdoptionTest.changesAreCountedAcrossManyLeadersThoughLaterReportsListFew`, which failed without the fix, and `ReportedHistoryTest`.
- **Cost:** Up to 4 MB/s from 5,000 waiting hosts, by calculation. All epochs in every report would have been 28 MB/s.
