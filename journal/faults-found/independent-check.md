# An independent check

A recorder and checker were written from the specification and the manual alone, sharing no code with the
product or `rig/`. They were Python scripts, and are not in the repository.

## Method

The recorder drives `tidemark local up` (3 origins, 2 relays, 3 subscribers, 2 zones) through its commands
and HTTP, with tables of 4,000 to 60,000 rows, and retention from 2 s to the default.

- Three named writers and a source send all five operations to random origins. One first attempt in eight
  is abandoned after 20 ms. Some writes are repeats, reuse or skip a number, or increment text.
- A pipeline cuts, exports, alters and publishes, from cuts up to several versions old or by offsets, and
  rolls back.
- Readers poll `/v1/read`, `/v1/status` and `/v1/dump` at every subscriber, and `/v1/read` and `/v1/fleet`
  at every origin.
- One to three faults overlap: SIGKILL, SIGTERM, SIGSTOP for up to 14 s, an emptied folder or an old copy.
  They hit the leader, two or three origins, one or all relays, subscribers, or everything.
- Scripted: an origin forgets writes that a frozen one lacks; the authority is replaced under load; all
  origins are re-created or restored, then `adopt`; an origin returns with a former log's folder.

There were no partitions, disk faults, memory faults or vetoes, which `local up` cannot make.

| The checker requires | |
|---|---|
| Writes | Acknowledged positions tile the log, in real-time order. A repeat gets the same positions; a reused or skipped number 409; a bad increment 400, naming the change |
| Log | Each origin's retained log equals the model's. A cut is at or past every acknowledged write |
| States | Every read, dump and export equals the version's build plus the changes that it lacks, at the end of a write. No process goes back |
| Staleness | In reads, status and the fleet, at least the time since a later write was acknowledged. `live` means at most 5 s |
| Readiness | The first read is under 5 s old unless 30 s have passed. A ready subscriber stays ready |
| Versions | An id publishes once. A rollback has its target's content. No good build is halted. After `--wait`, all serve it |
| Recovery | No node exits or diverges. All are live within 60 s of healing, and end at the head. Relay faults cause no snapshot load. Silent nodes stay counted |
| Adoption | A running subscriber changes logs only after `adopt` |

Five faults planted in a passing record were all caught: a doubled increment, zero lag, a wrong version, a
retry with new positions and a missing row. A second script made 142 checks of shapes, limits, error codes
and exit codes.

## Counts

Eight runs on a shared machine: 88,092 writes, 14,526 attempts of unknown outcome, 152,590 reads (2,914
answers were truly over a second old), 1,412 dumps, 112 publishes, 61 rollbacks and 181 faults, 126 of them
during a publish. No write was lost or doubled, no row was wrong, and no staleness was understated. Two more
runs were ended by a mistake in the recorder, and are not counted.

Two last runs at 0f234d1, one with TLS: 16,108 writes, 27,429 reads, 23 publishes and 31 faults. One check
failed, and stands: `publish --wait` exited 0 while every subscriber was dead, and two that restarted served
the older version, correctly labelled, for a few seconds. The promise covers live subscribers only and the
code intends this, but a pipeline may read the exit code as more.

## Findings

| Found | Cause | Now |
|---|---|---|
| A subscriber that was frozen while all three origins were restored from old copies stayed `behind` for ever, even after `adopt` | A fork was noticed only by comparing chains. Its position lay inside a batch of the new history, so there was no chain to compare, and it retried the read | That counts as a fork. `SubscriberStoriesTest.frozenWhile…` |
| After such a restore, `adopt` counted no subscribers, and could close while they loaded | It looked only for another log id | It also counts those that are heard from yet cut off. `RolloutTest.adoptionStaysOpen…` |
| A restarted subscriber went back to a former log (simulator, seed 471 at 77b7738) | The catalog on its disk was older than its checkpoint, and still said to adopt | Adoption starts only on a recent tick. `SubscriberStoriesTest.aStaleCatalog…` |
| A write of 70 MiB got a reset, which means "send it again", in place of 413 | The server read only 64 MiB past its refusal, and the caller read nothing until it had sent all | It reads the declared length, for up to 60 s. `HttpServerTest` |
| Wrong usage printed nothing under `--json` | | It prints an error. `FrameTest` |

Three alarms were behaviour that the specification allows. The checker now permits exactly these, and the
manual states them:

- A kept HTTP connection gets one 503 after its certificate's authority is withdrawn.
- A subscriber that *restarts* from a checkpoint older than a restore follows the restored log without `adopt`.
- An origin with a former log's folder waits until that is emptied.

## Tests that were changed after they were written

| Commit | Change | Judgement |
|---|---|---|
| d336c1a | `ONE_LOG` asks the served log, not the newest, whether it was adopted | The old check was wrong: it failed a load of an adopted log that had just been replaced. But the new one allowed a return to any log once adopted. That is now forbidden, and the stricter check found seed 471 |
| ce75160 | A retention test accepted 0 to 50 in place of 50 | Looser: it passed with no log dropped. It now requires a drop to a batch end within one step of the hold |
| e2cb33c | The suite's real-process run went from 3 rounds at 300 changes/s to 2 at 50 | Lighter, for the suite's time. Its checks, and the defaults of `rig faults`, are the same |
| f65b1f3 | `saved-once` allows gaps in a run that stalled | Sound: writes are then in flight, and the stall is itself reported |
| 2692fe2, 9687155 | Freshness excuses an outage that began before a process did, and stops at a trace's last event | Sound for restarts. A subscriber that hangs for good drops out of `fresh`, and only `recovers` catches it |
