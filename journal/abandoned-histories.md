# Keeping a disk of an abandoned history out

## The problem

All origins go back to Monday's copies, and carry on. Later one is given Tuesday's copy. Its log has the same id, and the same or higher terms, with other entries.
On real processes it was elected and undid 20 confirmed writes. With equal terms it was taken for matching, and served another table for good.
[The internals page](../docs/internals/consensus.md#histories) describes the result.

## Telling two histories apart

A random epoch in each entry's name stops the false match. It does not stop the election, as a tail that differs is ordinary in Raft. What is not ordinary is a
difference in *committed* entries, and Raft keeps no commit index on disk.

| Option | Judgement |
|---|---|
| Compare with what running peers have committed | Fails when all restart, which is just when disks are swapped |
| Sync the commit index before confirming | A second sync in every write |
| **A leader's second entry proves that its first was committed** | Free, and on a majority's disks before any write is confirmed. We call that first entry the anchor |
| **Also put the commit index in each frame** | About 4 bytes a sync, and one frame late. It catches a copy that only ran on under the last shared leader. Raft would just cut that tail, but the origin's `log/` holds its changes, and could have served them to a peer |

The test "a log that ends later holds it" is sound only for an entry that was committed in its own term. With any committed entry, the Raft paper's Figure 8 would look like a fork. So there are two entries and two tests.

## Who gives way

| Option | Judgement |
|---|---|
| The one with the older wall clock | Clocks decide nothing here |
| Never: wait for the operator | Safe, but one wrong disk and a restart stop the cluster |
| Whoever contradicts a running member | Four of five go back while the fifth is cut off and runs on. They would later give way to it |
| Everyone works out who is outvoted, and discounts that one | Needs every log's list of epochs in every answer. Cut to 256 epochs, "too old to tell" could outvote the only member that was up to date |
| **An answer from another history is no answer, and a member that gets a majority of those empties itself** | The old proof of the safe start applies unchanged. The others just wait until it answers as an empty one |

Our first design had only that rule. It leaves a race, which the model shows: the stray disk starts before the first write is confirmed, when nothing contradicts it, and is elected after.
So a vote also names what the voter knows to be committed. The candidate checks that, since only it has its own ancestry.

Our second design let a leader decide: a follower whose commits it lacked exited, or emptied itself. An independent test broke that. It froze the leader of five, took the other four back, and thawed it.
It still led, in a higher term, and all four exited. Both the model and the simulator had only stray *disks*, which must pass the safe start, and no stray *process*. Now such a leader is ignored, and only a majority makes a member give way.
That story has scripts and a run on real processes, and is still in neither the model nor the seeds.

Setting the journal aside reuses the path of a damaged one, in the same process. That needs a machine that has seen nothing yet, so an origin now restores its own snapshot only once it has a leader.
It therefore starts loading its table an election later. We did not measure that.

## The model

`consensus/model/check`, three members, one write. The stray disk's leader has any term, and its log is as long as the others' or longer.

| Terms, candidacies, other restarts | Rule taken out | States | Result |
|---|---|---|---|
| 2, 2, 1 | Answers from another history count | 151,000 | A confirmed write is lost |
| 2, 2, 0 | Votes do not name what is committed | 152,000 | A confirmed write is lost |
| 2, 2, 0 | One such answer empties a member | 6.0 million | Two leaders in a term |
| 2, 2, 1 | None | 7.6 million | Safe |
| 3, 3, 0 | None | 5.3 million | Safe |

Five members did not finish in ten minutes, even with one bit a state, and rest on the simulator. With a process for each member and message, Spin took 25,000 states a second. One process with generated steps takes 165,000.

## What is still assumed

- Two stray disks of three [no longer](bugs/stray-disks-outvoted-the-good-one.md) outvote the third.
- A journal of 0.3.0 has no epochs, so two histories that parted before the upgrade are told apart only once a majority has gone on with epochs.
- A log remembers 10,000 leaders. It [no longer](bugs/entry-of-a-forgotten-leader-was-believed.md) believes an entry from before those.
