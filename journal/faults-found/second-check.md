# A second independent check

The recorder and checker of [the first check](independent-check.md) were extended after quick elections, hedged
writes, staging at the origins and standby batches came in. They are still outside the repository.

## What was added

- A Java application: a `Writer` with up to 200 calls in flight, one in 60 of them invalid, and an embedded
  subscriber that reads, listens and vetoes about one build in seven. The checker requires the order of calls, an answer to
  each, every change heard once, and no read of a vetoed build.
- A position that any reader saw counts as saved, which tightens the checks of staleness and of real-time order.
- Faults: pauses of 80 to 400 ms in series; kills during start-up; cuts in one direction and lost answers, by
  nftables in a network namespace; starts on a full tmpfs; publishes back to back.
- Upgrades from 3e9abea: node by node under load with the old Java client running, and all at once after SIGKILL, with TLS.

Ten faults planted in a passing record were all caught.

## Counts

Eleven runs on four shared cores, from 21fe94c to 2b16ce5, with tables of 4,000 to 25,000 rows: 169,008 writes, 14,394
attempts of unknown outcome, 182,899 reads, 847 dumps, 122 publishes, 47 rollbacks, 12 vetoes and 116 scripted steps, nearly
all of them a fault or a series of faults. No write was lost, doubled or reordered, no row was wrong, and no staleness was understated.

All three upgrade runs failed one check, and only that: a subscriber downloaded a snapshot, for the two reasons below.
Two earlier runs were spoiled by a mistake in the recorder, and are not counted. One of the eleven first failed because the
checker confused two sources' offsets, and its record was checked again.

## Findings

| Found | Cause | Now |
|---|---|---|
| After 11 refreshes in 50 s, all three subscribers restarted from version 1 and downloaded a snapshot | Every switch began the wait for a checkpoint anew, and that wait also holds back the checkpoints that a long log asks for. 3e9abea did this with a wait of 10 s. At 5 minutes a GB, refreshes every 20 minutes would have kept a 10 GB subscriber from ever writing one | Only the first delta starts the wait. `SubscriberStoriesTest.refreshesInQuickSuccession…` |
| A subscriber that was restarted within 13 s of two deltas, of 457 and 57 bytes, downloaded a snapshot of 236 kB. The manual said that it downloads no table | `Routes` prices deltas and log as if none were on the node's own disk, and the log to replay, about 5,000 changes, outweighed so small a table | Fixed in beeb211: routes are priced by what is left to download |

## Tests that were changed after they were written

| Test | Change | Judgement |
|---|---|---|
| `BadNightsTest.aPublishOutlives…` | Once publishes preferred a follower, its leader case no longer killed the origin that had the upload | Looser. A third case hides the followers until the leader has the upload, and passes |
| `SeamAuditRatesTest` | Seeds 6 and 7 became 13 and 14, with more feeds and a stricter verdict | The old seeds hid no failure. They run again beside the new ones |

## The run after the last fixes

Nine runs of fcdc3b8, each once, on four cores and with a fresh seed: 146,395 writes, 7,312 attempts of unknown outcome,
168,541 reads, 691 dumps, 123 publishes, 49 rollbacks, 18 vetoes and 109 scripted steps, 81 of them during a publish.
Eight passed. No write was lost, doubled or reordered, no row was wrong, and no staleness was understated. Twelve faults
planted in a passing record were all caught.

These checks were new, and passed: Redis transactions against the model (23,941 of the reads); `/readyz` and the
staleness in `/metrics` against the next read; flipped bits in stopped relays' and subscribers' files; four bad builds;
`--hold` across a killed leader; and SIGKILL between a delta and its checkpoint, after which the subscriber downloaded 0 bytes.

The upgrade after SIGKILL (seed 49529) still failed its one check: two of three subscribers downloaded the snapshot, of 245 kB.
The cause is not the pricing that beeb211 mended. 3e9abea had left their checkpoints at versions 2 and 4 of 8, and version 6
was a rollback to 3. The origins keep the deltas of three retired versions, and offer none through a version that a rollback undid,
because a chain serves each step briefly. So the snapshot was the only route. The third subscriber, at version 5, took
two deltas. The product and the check are unchanged; the manual had left this case out, and now states it.

Not covered: damage to memory, the wire or an origin's disk, power loss, skewed clocks, memory caps, expired views, Kafka,
roles, certificate rotation, `pause` and `forget`, and any table over 25,000 rows or fleet over four subscribers.

## The last runs

`quick`, `rollout` and `all` passed on 1b6dbaa, with 36,483 writes and 58,016 reads. One flaw is open: if a sidecar becomes ready
in the middle of a Redis transaction, its `INFO` says `unknown` while its later reads succeed. That stopped the recorder's probe
of that node's Redis port, `/readyz` and `/metrics` for the rest of one run.
