# `publish` carried a build that killed one origin to the next

- **Found by** an independent test of publishing.
- **How it showed:** Wide rows ran two of three origins out of heap in turn.
- **Cause:** The command went on to the next origin as soon as one refused connections.
- **Fix:** It waits 15 s for that origin's restart, tries it again, and gives up if it stops again. One that stays down looks like a lost machine, which a publish must outlive, so the command then goes on, but only once: it gives up when a second stays down.
- **Test:** `DeadlyBuildTest`.
- **Left open:** The second origin still gets the build, and `norOneThatLeavesOneDown` is expected to fail. A build that kills its origin and a machine that is lost look the same to the command. To refuse both would fail `BadNightsTest.aPublishOutlives`.
- **Cost:** A publish whose origin stays down takes 15 s longer.
