# A power cut brought the audit's ballast back

`python3 -m audit power --seed 1` once crashed in its own `fallocate`. One round had filled an origin's disk and then deleted the file that filled it. A blackout came four seconds later,
before ext4 had committed that deletion. The origin restarted with 0 MiB free, and the next round could not fill a disk that was already full.

The audit now deletes that file when power returns. No node has a full disk and a power cut in the same round, so this ends no fault early.
Syncing the deletion would also have worked, but would have made the product's unsynced changes durable too. The seed, faults, limits and checks are the same.
