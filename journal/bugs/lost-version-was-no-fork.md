# Subscribers stayed live on a version that the origins had lost

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** All origins went back to copies that lacked a publish, but no write. Subscribers stayed `live` on the lost version, and `adopt` found nobody.
The next build took its number, passed every wave at once, and reached a host as a repair, with no review.

**Cause.** A fork was known only by the chain of changes, which a publish does not move.

**Fix.** Within one history, the catalog always lists a version as high as any that was served. A subscriber that gets 3 s of fresh ticks beside a catalog without one counts as forked (`VersionWatch`).
That lasts until it adopts, or until the version is listed again with the same snapshot, which shows that the catalog was only old.

**Test.** `ServedTest.aVersionThatTheOriginsLost…` and `.aCatalogThatWasOnlyOld…`. The first finder's script holds. The second's stops at `publish --wait`, which now rightly fails; without `--wait` it holds.

**Cost.** None to a healthy cluster.

## A number that is taken again unseen

The fix above missed a subscriber that was away, or restarted, while a new build took the number.

**Fix.** The catalog gives each version the time of its commit, which the control state has always held. Each step carries the time under which its transfer was listed, into the note and the checkpoint's file.
A subscriber is forked if the catalog lists its number with another time. An unknown time, as in files of 0.2.0, proves nothing; the next version brings one.
A manifest's hash would not do, as a version gets fresh snapshots. Nor would `Cursors.builtMillis`, which differs between those.

The first attempt did only that, and its stories failed: after the adoption, a restarted subscriber refused reads. There were twins in the stream.

- Relays kept the lost version's agreed digest, since the new one had the same number and position. On real processes a healthy canary refused reads, and the rollout stood still. The newer digest now wins.
- Both histories can reach the same revision, and a node then kept the lost catalog. It now yields after 5 s, as it does to an older one, and at once if the two contradict each other.

The verdict at first came as soon as the checkpoint was loaded, so a subscriber did not replay its own log, and showed less than it had served.
`AdmissionStoriesTest.restartedFromACheckpointOlderThanALoss…` caught that. The verdict now waits for the replay.

A note also drops its lost steps once the host takes the new version, and a stage of a lost version is not kept for its rival.

**Test.** `LostVersionStoriesTest`, of which eight cases fail without the fix; `ServedTest.aLostNumberThatIsTakenAgainUnseen…`; `ServedNoteTest.aStepToAVersion…`. The script on real processes fails before and holds after.
For the healthy side, 150 seeds of the simulator ran with a build that fails on any such verdict or unknown time. Real folders of 0.2.0 went through an upgrade, a build, a rollback and restarts, and stayed live.

**Cost.** Six bytes for each version in the catalog. The checkpoint's file has format 2. Publishing the very same rows again makes another version, which must be adopted too.

**Still open** (`LostVersionStoriesTest.itNeverSaysLive…`). While the number is not taken again, a subscriber says `live` on the lost version for about 8 s, as a catalog that went back looks like one that is late.
Withholding ticks beside an older catalog was considered, but would make healthy subscribers stale behind every late parent.

**Closed in 0.4.0,** where a version is known by [the point of its commit](../histories.md).
