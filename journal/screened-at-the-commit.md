# A backlog is judged where it is saved

[A write was screened only at the door](bugs/backlog-races-an-erasure.md), and an erasure could pass it on the way to the log. Only the ledger knows the order, but it has neither the list of erased keys nor a feed's lag.

| Option | Why not |
|---|---|
| Send a write back whenever any erasure is later than its screening | A steady stream of erasures would starve every backlog |
| Have the leader compare | It would need the erasures of its own entries in flight and of the leader before, and each origin would judge by its own memory |
| Look at the log afterwards, and erase again | Hosts would serve the row meanwhile, and a crash in between would leave it |
| Let the ledger leave the change out | It cannot tell whether the feed is behind, or whether the record is known to be newer |
| **The ledger keeps the hashes of the last 10 s of erasures, and sends back a write that may have one of their keys** | Chosen. Its origin screens it again, up to four times, so the sender sees nothing |

These were weighed on paper, and only the last was built.

A hash has 32 bits, so a write of 10,000 keys that 200 erasures overtake is sent back needlessly once in 2,000 times. The hashes are in Raft's snapshots for those seconds, and the chore that clears Raft's files after an erasure renews them.
The ledger keeps 262,144 at most. An erasure that it has forgotten counts as one of every key.

Two cases cannot be told by keys: more erasures than that in one write's flight, and the copy of a bad record, in which only the key itself can be looked for.
So the fourth try is different. A backlog's gives up its copies. That of a feed which is not behind goes unmarked, as a feed that keeps up must not wait for a bulk erasure to end.
The gap that this leaves needs three collisions in a row, and then a stall of over a second during which that key is erased.
