# Records that Kafka lost under 0.2.0 were saved again

- **Found by** a review of the limits that the manual lists.
- **How it showed:** A connector of 0.2.0 went back over 50 lost records. After the upgrade an election brought them back, and they counted twice.
- **Cause:** That release left no note of the lost epochs, and no note was taken to mean no loss.
- **Fix:** The source's generation shows that it went back. If it has no note, all records of leaders before the present one count as saved and lost, so the connector asks before it reads one.
- **Test:** `KafkaNightsTest.recordsWhoseLossTheFormerReleaseSawAreNotSavedAgain`, which failed without the fix. While it was expected to fail, it had been failing in its setup.
- **Cost:** Such a source also gets the question, once, if it has not read to the end of an earlier leader's records when this release first reads it.
