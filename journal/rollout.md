# Rollouts: what is replicated, and when a wave may start

## The problem

One bad generated file that reaches every server is the classic outage, so a version goes to canaries
first. The rollout must survive a change of leader, and silent nodes must not stop it. These pull against
each other: a new leader has heard from nobody, and a canary that the build has killed is silent too.

## What is replicated

Raft holds only the position in the rollout: version, canaries, step, held, paused. Every timer is in the
leader's memory, on its monotonic clock. A new leader starts them afresh, which can only delay a wave.

The alternative, a start time for each wave in Raft, was not built. It needs wall clocks, and a new leader
whose clock is an hour ahead would find every interval over and skip the canaries' soak.

Commands name the version and step that they expect, so one that is applied twice changes nothing. The
story tests apply every command twice, and compare with a second member restored from a snapshot.

## Silent canaries

| Rule | Result with a build that kills each host it reaches, 200 simulated subscribers |
|---|---|
| Replace a silent canary; soak while all canaries that are heard serve the version | All 200 killed |
| The same, with the soak restarted by each replacement, and at most four rounds | At most 8 killed; no wave starts |

The first rule was the original one, and looked safe. A dead canary's last report says that it serves the
version, and stays valid for 5 seconds. Its replacement had switched by the next look, so the condition
held for the whole interval though no host had lived through it. The test was written for a different
worry, that replacements would eat the fleet 1% at a time; it found this faster way.

With the whole fleet silent the rollout waits for a canary, without limit. Going on after a timeout would
release an untried build to everyone at the end of a partition. `publish --wait` does return, since no live
subscriber lacks the version. The price is that `get` and `export` show the old version meanwhile.

A wave interval shorter than 5 seconds cannot notice a dead canary at all. That suits only local clusters.

## After a veto

Versions never go back within a process, so canaries cannot simply return to the old number. The leader
publishes the live table again under a new one, for everyone at once. A veto cannot halt that version:
halting would start another, without end, and leave the canaries on the bad table.

A halted version's deltas leave the catalog at once, and a version that was rolled back from is never a step
in a chain of deltas, because a subscriber serves each step briefly.

The first rule halted on any rejection. Fault runs showed one subscriber with a rotten byte failing a delta,
loading the snapshot instead, and still withdrawing a good build from everyone. A rejection from a node that
serves the version is now ignored.

## Which version is "previous"

Taking the version before the *live* one makes `publish; rollback` depend on how far the rollout has come:
it could go back two nights. It is the newest version before the last published one that was not stopped,
whatever the timing.

## Waves

10%, 40%, 70% and 100%, so that no more than 30% of the fleet stages at once. With the default 30 seconds
that is 2 minutes of waiting. These shares are a judgement, not a measured optimum. A wave that reaches nobody
new is not waited for, which matters only in small fleets.
