# Tests that changed with the last known losses

| Test | Change | Why it is as strict |
|---|---|---|
| `LateLinesTest.aLateLineIsAQuestion…` | No longer skips subfolders on a file system with no births, and has two more cases | Stricter |
| `LateLinesTest.aFileThatIsOnlyCompressedIsNone` | The compressed file's new time comes from the story's clock, not the wall clock | It is still later than every other file's, and no question may come |
| `InvitationTest` | Asks through a helper that makes a `HeldState` | Its invitations give everything up, as all did before. The assertions are the same |
| `AdoptionTest`, `UnnotedOwnChangesTest`, `Samples` | Pass the new arguments | The assertions are the same |
| `WindowSite` | Runs timers while a write waits, gives the leader its log, and can give rows as table servers do | Every write must still be saved |
| `KafkaTimestampsTest`, `EveryLateRequestNightsTest.norDoesOneOfAProof…` | Go on with further steps | The earlier steps are the same |

A second reader finds these as strict. `WindowSite` and the two tests of the last row lost no assertion.
