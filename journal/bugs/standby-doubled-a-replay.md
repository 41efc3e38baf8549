# A standby applied a replayed record twice

**Found by:** A review of the shared causes of other bugs. The second case was known from the design of `follow`.

**How it showed:** Both clusters set aside a source's latest record. After its replay at the primary, the standby still offered
it: 21 for 11. And where only the primary had set a record aside, the standby saved it and then copied its replay.

**Cause:** A copy cleared a set-aside entry only if its write had an old offset, which the replay of the latest record has not. A
copied replay was saved without asking whether a connector here had the record.

**Fix:** Every copied change that is saved clears the entry at its offset. The ledger notes which offsets a connector here has
read, and the last 64 stretches of each source that a copy passed with no change. A replay of a record that the connector may have
saved is set aside, and not copied.

**Tried and dropped:** One range of offsets read here was too coarse: a copy and a connector overtake each other, so about half of
all ordinary replays would have been held back.

**Test:** `AdmissionTest.aCopyOfTheLatestRecord…` and `aReplayIsCopiedOnlyIf…`, which fail without the fix. The script holds.

**Cost:** In the doubtful case the standby lacks the replay until an operator settles the entry, which `check` shows.
