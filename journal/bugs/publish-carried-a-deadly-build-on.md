# `publish` carried a build that killed one origin to the next

- **Found by** an independent test of publishing.
- **How it showed:** Wide rows ran two of three origins out of heap in turn.
- **Cause:** The command went on to the next origin as soon as one refused connections.
- **Fix:** It waits 15 s for that origin's restart, tries it again, and gives up if it stops again. One that stays down looks like a lost machine, which a publish must outlive, so the command then goes on.
- **Test:** `DeadlyBuildTest`.
- **Cost:** A publish whose origin stays down takes 15 s longer.
