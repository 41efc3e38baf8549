# One table server with a full disk failed every build, while `check` said OK

**Found by:** An independent test of table servers.

**How it showed:** With 200 MB free on one server of three, a publish and its retries got `no_room`.

**Cause:** A server had no problem to report until a write failed, so it was given a share of each build.

**Fix:** It reports a problem while its disk lacks the reserve and its share of the largest retained snapshot. `check` then names it, and the other servers build.
A first build, or one much larger than the last, can still get `no_room` from a server that had room by that measure. Nothing is lost then, and the refusal names the groups.

**Test:** `PlacedStoriesTest.aServerWithLittleDiskSaysSoAndIsGivenNoShareOfABuild`.

**Cost:** `check` can warn during a build, if the disk has room for just that one.
