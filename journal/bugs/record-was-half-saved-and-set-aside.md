# A Kafka record was half saved, and also set aside

**Found by:** An independent test of writers, connectors and builds.

**How it showed:** A record counted an impression for an erased user and charged a campaign, while its connector was behind. The charge was saved, and the record was listed as `erasure_undated`. Sending it again, as the manual says, charged twice.

**Cause:** `BacklogScreen` and `Withholder` blanked single changes, but listed whole records. After a restore there was a twin: a record that had been left out passed for one that was saved before the erasure, so its other changes were applied, and nothing was listed.

**Fix:** `Withholding.without` blanks every change of a listed offset, but for its erasures. `Screen.proves` vouches for no offset from a key's first left-out change on.

**Test:** `ErasedBacklogTest.aRecordIsSetAsideWholeButForItsErasures`, with and without a restore. `aRestoreKeepsTheRestOfARecord…` holds the other side.

**Cost:** The record's other changes wait until someone sends them again.
