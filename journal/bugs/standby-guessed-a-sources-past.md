# A standby guessed what a stamp must know of a source

**Found by** an independent test of the operator's tools.

**How it showed.** After a takeover the standby published builds that the primary had refused.

| At the primary | After the takeover |
|---|---|
| An opt-out was replayed, and a table that had not passed it was copied | The next build dropped the opt-out |
| A source was placed at 99 while the follower was down | A build stamped 59 left 70 of 110 records |
| A source reused offsets 5 to 9, and passed them in one write | A build stamped 7 left 4 of 7 new records |

With a build that started a source at 99 there, and a connector here at 59, the connector saved 60 to 99 again: 140 of 100.

**Cause.** The standby took a source's past only with its seed, and afterwards guessed it from the copied changes. Every followed table counted as passing all replays.
A source that had moved there with no change was moved here only if it was alive.

**Fix.** `/v1/sources` gives each source's floor, reused offsets and replays, and every copy brings them. The follower sends a copy whenever they or the offset have changed.
A followed table passes replays only once the primary says that none is left. Release 0.2.0 says neither. Behind it no table passes a replay, and a rewind that the copy did not show makes all offsets so far count as reused.

The finder also saw a standby's offset stay ahead after a rewind over offsets with no change, which no later change is marked for. A source whose generation has risen and whose offset has fallen now goes back here at once.
An independent test of that fix showed that it missed a rewind whose lost tail was in the same backlog: the tail's offsets counted as later than the source's own. `ReloadTest.soDoesOneWhoseLostTail…` covers it.
A stop between two pieces of such a backlog is [another entry](standby-stopped-in-a-backlog-missed-a-rewind.md).

**Tried and dropped**, on paper. Reading `/v1/cursors` in every round: it has a thousand fingerprints for each named writer. Applying them only at the takeover: the standby would not know which of its versions had passed a replay.

**Test.** `ReloadTest.aReplayIsRemembered…` and the five after it. The finder's four scripts broke for the finder, and hold with the fix. They were not run behind 0.2.0.
`aSourcesMarkIsCarried…` wanted the standby to stay at the lost offset, with its mark, until the next change. It now wants the primary's offset and mark.

**Cost.** About 8 bytes for each source in a copy. Where the primary had been forced past a floor, the standby asks once more. After a move from 0.2.0, a source with a replay or a rewind may need `--force=replayed` or `--force=reused` once.
