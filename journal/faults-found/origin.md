# Faults found in the origin log

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Filling one origin's 320 MB tmpfs with `--disk-reserve 0`, then freeing it | The origin stayed at position 11 while the others reached 61, and called itself ready | We assumed that Ratis closes when its log fails, and watched only for that. After an `IOException` it stays up and fails every later entry | The state machine's `notifyLogFailed` now counts as a stop: the member is no longer caught up, and Ratis is opened again every second. In the same run afterwards, the full origin was the leader; another took over, and it caught up once freed |
| Writing `RecoveryTest`'s failing log | Ratis deleted segment files that it could not read | The policy that cuts off a torn last entry treats a read error as a tear. At the start of a process the floor covers that, but not when Ratis is opened again inside one | Opening again is refused if the disk holds less than had been synced |
| Taking the `notifyLogFailed` fix out again | The failing-log test still passed | Its folders in the segment's place fail an assertion in Ratis, which then does close. Only an `IOException` leaves it up | The test also plants broken links, and fails without the fix |
| `bin/rig fleet --network namespaces --script build,publish,cut-zone+wait:15s,heal+level` | An origin heard its leader again 11.6 s after a partition had healed | Ratis keeps a silent gRPC connection, and the delay fits TCP's retransmission back-off. Its client channels cannot be given a keepalive | A member renews its connections to a peer whose ticks have stopped for 2 s. In the same run afterwards it was back within about 0.2 s |
| `ClusterTest`, once | Stopping an origin never returned | Ratis closes its log under a write lock and joins its eviction thread, which was waiting for that lock. We had probably made that likely: a cache of two segments, and a new term, so a new segment, just before closing | Reproduced in `RaftMemberTest`. The eviction thread is now [stopped first](../origin-log.md#two-faults-inside-ratis). If a close still takes 30 s, the process exits |
| `bin/rig faults`, seeds 13 and 19: a disk filled during an election | The origin never rejoined once there was room. In seed 19 a restarted peer waited for it, so writes stopped too | Ratis's `AtomicFileOutputStream` renames its draft on closing even if the write failed, so saving a term on a full disk empties `raft-meta`. Every reopening then failed to read it. Only the first failure was logged, which hid this; seed 19's waiting peer named the file. Our earlier test of a failing log left the term file writable | An empty term file is written again, with the term that the process last had, or after a restart the peers'. The entries are kept. Each new reason for failing is logged |
| Reading the code for the row above | Not seen in a run: a Raft snapshot cut short in the same way would block reopening, and a start on a full disk could set a sound log aside | Snapshots used the same stream. Opening the folder writes a lock file, and any failure there counted as damage | Snapshots and our own term writes rename only after a whole write. The folder is now read without a lock file |
| The test for seeds 13 and 19, run on the old code | With all three term files empty, a restart of all lost a saved write | Each member took its empty file for damage and set its whole log aside | The same repair. Both seeds then passed at `--rate 100`; seed 19 failed to reopen on the full disk as before, and rejoined once it was freed |
| `RealProcessesTest` on two busy cores, once | A wiped origin stayed at position 0 for three minutes under a known leader | Ratis tried to append entry 2,227 to the empty log. It chains each append to the last, so that one failure failed all later ones, and it stayed up. A request with no previous entry was the first guess, but the leader skips those. Two streams racing to join the chain gave the same failure in a test | [The chain is switched off](../origin-log.md#two-faults-inside-ratis). A log that stands still under a leader for 10 s is still reopened |
| Reading Ratis for the row above | Not seen in a run: a follower acknowledged ten entries and had stored one | The chain takes a longer append with the same first index for a duplicate | The same setting. `RaftMemberTest` fails without it |
| `RecoveryTest`'s failing log, twice | A leader's event thread died with an exception, which ends a real origin's process | The failed log closes itself while that thread reads it | A Ratis thread that dies counts as a failed log, and Ratis is opened again |
| `bin/rig faults --seed 7` at rate 100, once | A wiped origin stood at entry 0 for 57 s, through two reopenings | A leader remembers what a follower once acknowledged, and goes back past that only on one particular refusal. Any other answer in flight, to a heartbeat or a later append, sets it forward again. Wiping a follower under load stuck for 30 s at the third try | Our appender believes the follower. Then 36 of 36 wipes caught up, within 2.4 s. `RecoveryTest.aFollowerThatIsWiped…` |
| `FullDiskTest`'s set-up, once, on three cores that a fleet run had saturated | A new cluster was not ready after 30 s | Put down to slowness then. No log was kept, but it may have been the next row's | |
| Two set-ups in 11 runs of the cluster tests on two cores | A member of a new cluster stood at entry 1 under a leader, through a reopening | Its entry 0 differed from the leader's, as when a leader is deposed before it has sent anything. Ratis takes a request that names no previous entry as if it followed entry 0. So a heartbeat made the member commit its own entry 0, and it refused the leader's for good. One log showed the leader's retries; the other was not kept | Our appender caps the commit index of such a request at its own last entry. `RaftMemberTest.aFollowerWhoseVeryFirst…` failed 16 times in 21 without that. Entry 0 never holds a write |
| `TailTest`, once | Ratis did not start | Members of one name in one process share a count of their metrics, which is not changed atomically | Only tests have such members. They take a lock |
| `FullDiskTest`, once; then 13 of 80 runs of the same steps | Two members elected nobody while the third had a full disk | The third alone held the floor: [see below](#two-tests-that-depended-on-who-led) | The runner-up [copies its tail](../origin-log.md#the-longest-log-on-a-full-disk) |
| Reading Ratis for the row above, then a test | Two members elected nobody, and the third was running | The third stood for election and could not save its term. Ratis then ends the election's thread and stays a candidate. It never stands again, even with room, and only another leader could have freed it | A candidate whose term file stays behind for 2 s reopens Ratis. `FullDiskTest.aRunningMember…` fails without that. We first looked once, under what we took for the lock of the save. It is not, and three fresh origins reopened for nothing |
| Reading the `Writer` once it had four small requests in flight, then a test | A saved write failed with an unknown outcome, although the origin was up | Its answer was lost, and the other three places went on. The ledger keeps 64 numbers, a third of a second at that pace, so the retry was too old. The limit had been on requests in flight, and not on their span | The `Writer` waits for the request 64 numbers back. `WriterTest.aWriteWhoseAnswerIsLost…` fails without that |
| The independent recorder, on saturated cores: the longest log on a full disk, a wiped peer and 20 MB to copy | The other two were ready after 62 s, past its limit of 60 | Mostly slowness; it takes 15 s on free cores. But the new leader, which adds no entry until a follower has the old ones and it has applied them, was also taken for a stalled log and reopened, which cost 6 s | Both count as progress. `StallWatchTest` covers the rule alone |
| The same recorder, later in that run | After the copy, no leader for 60 s, until the full disk had room | Ratis does not count an empty member's vote for a candidate that has committed anything, and after a restart that means one with a Raft snapshot. All our tests of an empty voter had logs too short for one. So a lone survivor could not be elected either, with two empty replacements or with `--start-without` | An empty member's answer leaves out its last entry, which Ratis accepts. The floor does that rule's job, and covers old disks too. `EmptyVoterTest` |
| The same recorder: the copying member's own disk filled during the copy | It logged 462 entries with their rows, and waited 30 s. The data stayed whole | The copy opened Ratis's log with no state machine, so reporting the first failure threw. Each later entry then failed an assertion that quotes it | The copy has an idle state machine, and log lines leave out an entry's data. `TailTest.aCopyThatTheDiskRefuses…`, `FrameTest` |
| `RecoveryTest.writersSourcesAndCommands…`, once | A new member was caught up, and had no log id | Its own tick made it caught up while that entry, its first, was still being applied, and the log id and head are shown to other threads only afterwards | It is told of the tick after that. No test forces the timing |

## Two tests that depended on who led

Both stopped all three members at once, and both failed in one run. They were first made to stop the members in a
safe order, on causes that were only inferred. That hid a real limit. So the earlier steps were run 80 times, on four
busy cores, noting each member's last entry and files.

| Outcome | Runs | What the disks showed |
|---|---|---|
| No leader within 12 s | 13 | Each time the full member's last entry was later than both others'. In 10 it had led, and had one or two entries more. In 3 it was the heir of a handover, and alone had the first entry of its term |
| A member had no open segment | 17 | Each time it was the old leader, which had voted for its heir and got no entry from it. Ratis closes the segment when a leader steps down. In 2 it was one of those whose segment the torn-entry test looked for |

The first inference was right but for the 3 heirs, and the fault was the product's. The second was right, and the
fault was the test's: every member with no open segment started again. The set-up that once failed, in the first table, is
explained by neither. Repeating the new tests on two cores brought out a likely cause.

The tests now make each case and do not wait for it. `FullDiskTest` puts the full member behind, level and ahead, and
asserts that it is. `TornLogTest` hands over, and then cuts the new term's segments back to four points at which power
could have failed. The first order of stopping is kept in both.

## A vote in the middle of an append

On a starved machine, one origin logged Ratis's `Already running a method` during an election and went on. Ratis says that when two
threads add to its log at once. In 3.3.0, `RaftServerImpl.appendEntriesAsync` checks the leader's term under the server's monitor, leaves
the monitor, and only then adds the entries. Votes and elections need only the monitor. So a thread that loses its core in between allows:

| Meanwhile | Result |
|---|---|
| The member votes for a candidate that lacks the entries | It then acknowledges them in the old term. The old leader commits and answers its writer, and the new one drops the write |
| A new leader's entries arrive, or the member itself leads | The second thread is refused with that message. If the first is later still, it cuts off the new leader's entries as a conflict |

The line itself was harmless, and the first row is not. We did not cause it: with Ratis's queue of appends on, the gap is only wider.
No fault run has shown a lost write. `WholeAppendsTest` stalls the thread at that point, and without the fix the member both voted and
acknowledged. The second row's cut is from reading alone.

| Option | Judgement |
|---|---|
| Withdraw the acknowledgement if the term has moved on | Leaves the second row |
| A lock of our own around appends and votes | Misses the member's own election, whose requests we cannot intercept |
| Hold Ratis's monitor over the whole call | Chosen. A leader already holds it while it adds entries, so the order of locks is not new |

A leader or candidate steps down inside that call, and waits for threads that need the monitor. So it is first given the same request
without its entries, outside the monitor.

Thirty rounds of kills, freezes, wipes and restores then kept every promise (`bin/rig faults --network loopback --seed 41`).

## An acknowledgement without a sync

Reading on from there: a follower waits only for the entries of a request that it does not yet have, and it has them from the moment
they are in memory. So a request that is sent again is acknowledged at once. A leader does that after a broken connection, and straight after
a follower's write has failed. In `WholeAppendsTest` the disk refused two entries, and the member acknowledged them at the second try.
The leader would then answer its writer with one copy on disk, and lose the write if it died before the third member had it. The window
lasts until we reopen the failed log, up to about a second. No fault run has shown it.

| Option | Judgement |
|---|---|
| Have each answer wait for the one before | One that never comes, as when a snapshot empties the queue of writes, would hold up all later ones |
| Fail the request, or answer that the logs differ | A disk that is only slow would cost a new stream, or a round of steps back through the log |
| Hold an answer that is ahead of the synced index, and fail it after a second | Chosen. The usual path costs one comparison |

The synced index alone was not enough. While a truncation is queued it still counts the entries that are about to go, so their
replacements were acknowledged early if sent twice. An answer now also waits for the last request that changed the log. Any new entry
takes that place, so a write that never ends holds up nothing for good. `WholeAppendsTest.replacements…` fails without that.

Before that last step, 40 more rounds on loopback (`--seed 51`) and 30 with full disks and partitions (`--seed 61`) kept every promise. Writes are
no slower. In four alternating runs of `bin/rig writes --rows 200000`, with three origins and the writer on four cores of a saturated machine, the
old code saved 82,000 to 96,000 changes/s and the new 106,000 to 131,000. That is not a gain to rely on: earlier runs of the old code spread from 63,000 to 219,000.
