# Subscribers stayed live on a version that the origins had lost (partly open)

**Found by** two independent tests, of the core and of the operator's tools.

**How it showed.** All origins went back to copies that lacked a publish, but no write. Subscribers stayed `live` on the lost version, and `adopt` found nobody.
The next build took its number, passed every wave at once, and reached a host as a repair, with no review.

**Cause.** A fork was known only by the chain of changes, which a publish does not move.

**Fix.** Within one history, the catalog always lists a version as high as any that was served. A subscriber that gets 3 s of fresh ticks beside a catalog without one counts as forked (`VersionWatch`).
That lasts until it adopts, or until the version is listed again with the same snapshot, which shows that the catalog was only old.

**Test.** `ServedTest.aVersionThatTheOriginsLost…` and `.aCatalogThatWasOnlyOld…`. The first finder's script holds. The second's stops at `publish --wait`, which now rightly fails; without `--wait` it holds.

**Cost.** None to a healthy cluster.

**Still open** (`ServedTest.aLostNumberThatIsTakenAgainUnseen…`). For about 8 s a subscriber still applies new writes to the lost version, and says `live`. It notices nothing if the number is taken again
in that time or while it is away, and a restart forgets the verdict. The fix left to try is an identity for each version, in the catalog and the checkpoint. That changes both formats.
