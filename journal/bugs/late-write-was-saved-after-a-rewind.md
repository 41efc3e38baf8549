# A delayed write was saved after its source was rewound

- **Found by** an independent test of backups and stamps.
- **How it showed:** A request with no `generation` arrived after its source had advanced and been rewound. Its records counted twice, and the new ones at those offsets were skipped.
- **Cause:** `generation` was optional, so the request looked like new records.
- **Fix:** Once a source has been rewound, a write must name its generation. The leader declines any other, and the ledger does too once the feature for strict rules is on. The feeds in five older tests now send it, as the manual already required.
- **Test:** `SourceAttemptsTest.soIsOneThatNamesNone`, which failed without the fix. It also saves the new record afterwards.
- **Cost:** A feed that rewinds must send `generation` from then on.
