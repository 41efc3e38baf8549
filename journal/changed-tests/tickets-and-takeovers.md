# Tests changed for required tickets, tied certificates and takeovers

| Test | Change | Why it is as strict |
|---|---|---|
| `StoppedCommandsTest.norDoesOneThatAnHttpCallerSentWithNoTicket`, expected to fail | Replaced by `aHarmfulOrderWithNoTicketActsOnlyIfItsCallerFollowsTheAnswer` | It needed the first release with no ticket to act. The new one requires that none acts, for every such route |
| `FrameTest.aRolesOwnCertificateIsGoodForOneNameAlone`, expected to fail | Replaced by `noSubscribersCertificateIsSharedUnlessThatIsAskedFor` | A certificate with no name cannot be tied, so it must be refused |
| `FrameTest.aNamedNodesCertificate…` | `NAME=subscriber+write` is now expected to be tied, and `NAME=relay+write` stands for the shared case | That is the new default |
| `TablesTest`, `FeedCommandsTest`, `FollowTest`, `HostCodeTest`, `ReloadTest`, `StandbyTakeoverTest`, `UnreadRecordsTest`, the rig, the audit, four scripts of `known-issues` | Their orders go under a ticket | No assertion, limit or seed changed |
| `TableGrantsTest`, the rig, `audit/harder.py`, `stresslib.py`, `.ci/check-release` | `credentials` is given `--shared` | They get the certificates that they got before |
| Four tests of `WriterTakeoverTest` that followed again after a takeover and a write | They write to a standby that still follows | Their assertions on doubled lines are unchanged. `OvertakeTest` requires the refusal after a takeover |
| `WriterTakeoverTest.whatAWriterSentAgainIsNotCopiedWhenThePrimaryReturns` | It expects the new refusal | The rows are checked as before, and `norIfItWasSentAgainWithNoTakeover` keeps the old message |
| `DroppedTableBackupsTest.aStandbyDropsItsCopyUnlessItHasTakenOver` | Its own record is saved while the table follows | It also requires that `check` names the table |
| `UnnotedOwnChangesTest` | It asks `StandbyState`, with the offsets that a feed has read | That is what a drop now goes by. It also requires that an unused standby is known as such |
| `AfterTheWayBackTest`, `BesideReleaseThreeNightsTest`, `RewritesTest`, eight tests of `ReloadTest`, one of `StandbyTakeoverTest`, the audit's `way-back` | Deleted | `--send-erasures-back` is gone |
| `ReloadTest.aFileThatHasGoneOnInBothClustersStopsTheCopy` | It goes on by `--allow-doubled-lines` alone | The stop is checked as before |
| `WriterTakeoverTest.behindReleaseThree…` | Replaced by `aClusterOfReleaseThreeIsNotFollowed` | Such a cluster is now refused |

## Second reading

The changes to `StoppedCommandsTest`, `FrameTest` and `UnnotedOwnChangesTest` were read line by line, and are as strict. The deleted tests were judged by their names, but for two classes. The other rows were not read.

One deletion eased a check. `AfterTheWayBackTest` held the only tests of `drops_writes`, which still guards tables that 0.4.1 moved writes into. It is back with every assertion, and places that source by hand.

On real processes, a restarted `follow` of this release or of 0.4.1 overwrote none of six kinds of a table's own data, also after an upgrade.
One loss showed: a second copy of a drop's offered `url`, within its ticket's 15 s, dropped a new table of that name. The `url` now names the log (`aLateCopyOfAnOfferedDropSparesANewTableOfThatName`).

## A follower that was left running

`OvertakeTest.aFollowerThatWasLeftRunningBringsNoTableAfterATakeover` failed once in CI. It holds up the follower's download of a table, takes over and publishes, and requires that table's refusal.
But the follower goes on copying meanwhile, and sends an empty copy every 2 s. One that came after the takeover was rightly refused, in other words, which ended `follow` before the table was offered.
With pauses of 3 s at four places in the test, and in two of four runs with none on a busy machine, it ended so. No copied table was ever taken.

The proxy now cuts off a question that comes before each copy, and the test waits for that before it takes over. So only the table reaches the standby, and the same pauses change nothing. Both assertions are unchanged.
A second reader finds it as strict. It no longer meets a refused empty copy by chance, and `norFromAFollowerThatHadStartedBeforeItWasUsed` has a refused copy.
