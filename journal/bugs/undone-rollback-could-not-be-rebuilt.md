# After a rollback was undone, a host could not rebuild its version

- **Found by** an independent test of subscribers.
- **How it showed:** It had served version 4, and with no source restarted on version 1.
- **Cause:** Whether the disk led to the kept version was judged by numbers, though the first rollback had taken its delta out of the note.
- **Fix:** The noted steps are followed. If they do not lead there, the host takes the delta.
- **Test:** `RollbackSwitchStoriesTest.soDoesOneWhoseRollbackOfADeltaWasUndone`.
- **Cost:** Undoing a rollback downloads its delta.
- **Still open:** A rewrite has no delta. Once the log has outgrown the former checkpoint, its rollback is a switch that the disk cannot repeat until the next checkpoint, which starts at once. A host that is killed meanwhile and reaches no source stays unready. Each cure breaks another promise: a download or a wait breaks the quick rollback, and keeping the log breaks the folder's allowance. None was built. `soDoesOneThatHasTakenMuchLogSinceTheRewrite` is expected to fail.
