# A state and its cursors are one value

**The problem.** A version's commit moves cursors and no position: how far builds have read each source, which replays they passed, which sources they started, and what
they were forced to go without. Release 0.3.0 patched this twice, for starts alone. Two independent scripts then made ten increments count eleven after a restore: one with
a backup across a publish, and one with a subscriber's backup before the next change.

A test of the rest found three more. A subscriber's backup had a source's offset *before* its build's stamp. After a rollback it had forgotten a replay. And an origin's
backup beside a held `--force=gap` build had lost the floor.

## At an origin

| Option | Verdict |
|---|---|
| Compare more fields in a second look | The next field would be missed again |
| One request that streams cursors and then rows | No race at all. But `follow` needs the cursors long before the rows, so there would be two ways |
| Read version and cursors under the ledger's lock, and take only that version's rows | **Chosen.** A version at a position is one state, whenever it is exported. If the origins have moved on, the caller starts over |

The value is `CapturedState`, and `StateExport` opens its rows for `backup` and `follow`. A followed cluster of 0.3.0 names no version, so `follow` still brackets that one between a cut and a later look.

## At a subscriber

| Option | Verdict |
|---|---|
| Add `built` to the hand-written forecast of the commit | A second copy of the commit's logic, which had already drifted |
| A batch at each commit | A batch needs a change, and 10,000 sources take 20 batches to state |
| The commit's cursors in the catalog | Up to about a megabyte to every host, at each wave |
| Run the real commit on a copy of the ledger's sources, and put that in the manifest | **Chosen.** It costs one copy of the sources for each publish |

**Wrong guess:** that taking the manifest's cursors at the switch would do. The manifest is written before the commit, and a batch in between states a source as it was.
A host that loads the table replays that batch afterwards. So the manifest's cursors are kept, and joined with the log's at each capture. A source that no batch has
moved since is the manifest's. For any other the stricter of the two holds, which at worst asks for a `--force` once more.

**What failed.** With the real commit in the manifest, a rollback's 100 dropped records counted 200 after a restore. A subscriber gets set-aside records as a sum, in which the
restore could not find the mark that it makes by itself. That mark is now left out of the sum.

**Left as it is.** `built` counts a build that is held or was rolled back. So a restored cluster refuses just the replays that the former one refused.

**Tests.** `CapturedStateTest`, `CursorTrackerTest` and `HeldBuildBackupTest.aRestoreBesideAHeldBuild…`. The eight new cases failed before.
