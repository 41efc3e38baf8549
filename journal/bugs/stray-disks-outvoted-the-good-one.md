# Two disks of an abandoned history outvoted the good one

- **Found by** a reading of the journal against the manual. A second reader rejected the claim that no fix is possible.
- **How it showed:** Two origins of three got such disks, and all restarted. The third set its journal aside, with acknowledged writes in it.
- **Cause:** A member gave way to any majority of disks.
- **Fix:** It gives way only to a majority that is through its own safe start. No member gets through while a voter answers from another history, unless a majority already runs in its own. So one wrong disk beside a running majority is still set aside unattended.
- **Test:** `AbandonedHistoryScriptsTest.ifAllRestartNoNumberOfDisksOutvotesAnother`.
- **Cost:** One wrong disk looks the same. If no majority is running when it starts, the origins wait until the operator empties it.
- **Left:** Four wrong disks of five start if the fifth origin is silent, as when all go back on purpose. Histories that parted under 0.3.0 have entries of the same names, so a follower keeps its own: `aJournalWithoutEpochsIsToldFromAnotherOfTheSameTerms` is expected to fail. Entries could be compared by checksum, but not those that a snapshot has replaced.
