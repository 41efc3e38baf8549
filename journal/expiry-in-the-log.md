# Expiry in the log

Rows could hold deadlines. The log still needed times and sweeps, and builds needed to agree with hosts on what had been swept.

## What a sweep is

| Option | Verdict |
|---|---|
| A field of a batch or a tick, with no position | One position would have two digests, and an idle log has no batch to carry it |
| A change for each row | Ten million tags would be ten million changes |
| **A change with a range of shards** | Chosen. Digests, deltas and copies go by position as before. The price is that the head moves by itself, and that `log --positions` has lines that nobody wrote |

The leader logs a sweep only where its own table has an expired tag, so a table without deadlines has the positions that it had.

## No stored horizons

The design had snapshots, deltas and backups carry 4,096 horizons, so that a build could be swept to them. Working through it showed that no state needs them:
a snapshot at a position and the log after it give one state, whatever expired tags the snapshot holds. They only keep expiry out of the delta, and not wholly,
as a job that read an export lacks the tags which expired after their shard's last sweep. The design would have swept the whole live table at each cut for that.

One rule does both. If a build's row and the live row read the same at the build's position, the build takes the live row as it is; otherwise it drops its expired tags.
A job that only copies then gives back the very digest of the live table. The price: the new version depends on its base, so when this rule has changed a row,
a version that is stored as a delta gets no second delta from a halted version, and those hosts load its chain.

## No named feature

We meant to gate this as a feature. But a feature is enabled about five seconds after a cluster or a table is made. An increment in those seconds, after a restore,
would have had no time, and would have added to a counter that had expired. Release 0.4.0 is the base that every node has, so its entries always give their writes a time.

## A view's time

The design lets a host that has no source use its wall clock, and says that a view's time never falls. Together, one read under a clock that is a year ahead would hide every
expiring tag until the next restart, from a host that calls itself fresh. At first the guess was always dropped at the first tick. Then a clock that was two seconds ahead made a tag vanish and come back, which is what the rule is there to prevent.
Now the time waits for the log's if the guess is within a minute of it. Only a clock that is plainly wrong is forgotten, and the tags that return then have never expired.

We weighed the other two departures again, and kept them. The horizons were to keep expiry out of deltas and make a copying job give back the live table, and `ExpiringBuildsTest` shows both.
The feature was to stop a node from passing over deadlines, and no node of 0.4.0 can.

Our first version raised the time only by the changes that a host applied. The simulator failed 4 of 60 seeds: a host showed tags that had expired before its own position.
The cursors now have the last write's time, and loading a manifest raises the time to that.

## The gap in deltas

[Deadlines in rows](deadlines-in-rows.md) left one case. A row that ends with no tags exists if its last tag was removed, and not if it expired. The stage knows how the edited tags ended,
and the served row how the old version's did. Neither shows how the tags that they share ended, if an old tag outlived those. So no rule on those two rows is exact.
Sending whole rows wherever a table has deadlines would be, at the price of edits for the commonest tables.

We first left it, in the belief that the digest refuses such a stage. That holds for a host, which then loads the chain. But origins stage deltas too. In a story where all three restart during a held rollout,
they made the same wrong guess, agreed on its digest, and a host served an absent row where the model had an empty one.

| Option | Verdict |
|---|---|
| Guess, and let the digest judge | Wrong, as above. A restart with no source checks no digest either |
| Try both answers against the digest | The origins have none to try against |
| Give up on any edited row that ends with no tags | Exact, but one deleted or expired row among a million would make every refresh a whole load |
| **Give up only if the row may have seen both a removal and an expiry** | Chosen. It takes the row's earliest deadline, which the edit now carries in place of the latest, and a note of removals that find the partial row absent |

`ExpiringEditsTest` holds 5,000 random histories to "exact, or refused". Without the rule it failed within the first twenty.

## Empty or absent, under a stamp by offsets

A build that lacks one of a row's changes and holds a later one takes them out of order. If no tag is left, the order also decides whether the row is empty or absent.

| Rule | Outcome |
|---|---|
| Always as in the live table | Changes tables without deadlines: there a row may be absent because an earlier build dropped it |
| As live if a deadline is in sight, or the row was made after the live version's build | A copying job that lagged behind that build still brought back an expired row |
| **As live if the table has ever had a deadline** | Chosen. The ledger notes the first write or build with one, and the cursors carry that through backups and to standbys |

## Measured

[Ten million tags in one second](benchmarks-0.4.md#expiry) added 100 to 145 B/s to the stream. The slowest change rose from about 20 ms to about 50 in the first 20 s, and fell back while sweeps went on.
Our guess is code that runs for the first time. It was not profiled.

In `ExpiryWeekNightsTest` a table's memory rose by 4 to 7% from the second day to the seventh. [That is free cells, and levels off](soak.md#the-simulated-week).
