# A disk with room for one table

The manual says that 2.2 C of disk will do. But an image took 1.1 to 1.8 C for four shapes of data, and the log may reach 48 MiB whatever C is. So such a disk often cannot hold two tables, and [kept the old one for good](bugs/small-disk-kept-an-erased-row.md).

| Option | Result |
|---|---|
| Watch the free space for small tables too | Rejected on paper. They fill a disk between two looks |
| Give the checkpoint up at any failure | Rejected on paper. A disk that others have filled, or that is broken, would lose what lets its host start in an outage, and gain nothing |
| Judge by the free space at the start of the write that failed | The first form, and wrong by reading. A host with little memory tries a snapshot twice, and its first try leaves the second no room |
| Judge by every write since the last that succeeded | Chosen |

The disk is *crowded* if a write has failed, and one of those writes began with between 1/64 of a table and two tables free. The first failure costs the log, and the snapshots that were kept for peers or a rollback. The second costs the checkpoint and the steps since, while the origins are in reach.

A download that must be on the disk for a drain counts as such a write. No image is then written beside it, or each would push the other out. Nor is a delta that lacked memory tried again: the simulator showed it taking the freed room every 10 s.

Whatever filled the disk, a checkpoint that cannot be replaced goes once an erasure that it lacks is due.

A tester saw such hosts still report a full disk 20 s after their last drain. That is these two failures and their pauses. In two soaks of three hosts with 2.2 C, every host had a new checkpoint and reported nothing about 50 s after the last round. So `check` can warn for a minute after a refresh, and we changed nothing.
