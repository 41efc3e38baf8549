# An attempt on named histories

## What was promised

1. No write that was saved since the origins went back is lost. An origin with a copy of an abandoned history sets it aside.
2. A subscriber shows states of one history, and leaves it only after an `adopt` that was meant for it.
3. A lost state is never called fresh or diverged. It is still served after a restart, and `check` tells of it.
4. A veto or a wait that concerns a lost version does not pass to the build that takes its number.
5. Restarts and elections are no fork, and all this holds for folders of 0.3.0.

## How

`known-issues/src/test/old-copies/stories.py SEED` tells a random story on real processes: one, three or five origins, up to two relays, four sidecars and a writer.
Origins go back, to copies of one moment or several. One returns with any copy. Hosts and relays are killed and frozen between publishes, rollbacks and adoptions.
Every read and receipt is held to a model of the histories. That script was written from the manual alone, and the directed ones beside it after reading the code.

## Found and mended

| Script | What happened | Cause |
|---|---|---|
| `frozen-origin-of-abandoned-history` | A leader thawed after the other four had gone back, and all four exited | Followers gave way to any leader that lacked their commits |
| `adoption-returns-from-another-branch` | A host dropped ten writes with no `adopt` | An adoption held for any history that lacked its epoch, even one made later. It now names the epochs that were known |
| `lost-veto-halts-rival` | A good build was halted | A report named the vetoed version by number. It held until the script had a relay, which passed on a thawed host's report |
| `wait-takes-rival-for-its-version` | `publish --wait` exited with 0 for a lost build | It asked by number. It now checks the version's id |
| `relay-of-former-release-revives-lost-version` | Hosts on a lost version turned live, 115 ms stale | A catalog of 0.3.0 has no epochs, so it contradicted nothing, and its revision was higher. Seed 101 found it. The script needs `FORMER` to show it, and `CatalogOrderTest` does not |

## What held

Ten stories, with 96,000 reads: seeds 1 to 3, 6 and 21 to 23, and 102 to 104 from folders of 0.3.0. Six of them ran with the last four fixes.
So did `staged-version-is-lost`, and a thawed follower in the place of the leader.
Seed 5 gave up on five origins after 90 s, at a load average of 300. Their JVMs took over 75 s to start, and they then elected a leader.

## Not tried

Hundreds of elections, two abandoned copies at once, partitions, `Writer` and Kafka, erasures, and large tables.
A thawed origin of an abandoned history still exits once, and catches up when it is started again.
