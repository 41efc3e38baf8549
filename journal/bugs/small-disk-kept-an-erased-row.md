# A small disk never got a checkpoint again, and kept an erased row

**Found by** an independent test of clients and disks.

**How it showed.** A subscriber with 2.2 C of disk took one rewrite. It then failed every checkpoint, and the first night's snapshot, with an erased key, outlived the origins' log.

**Cause.** The disk kept the old checkpoint and part of the download, and an image needed a third table. Only a watch on the free space gave a checkpoint up, and that ignored tables under 256 MiB.

**Fix.** A failed write makes room too: see [the decision](../a-disk-for-one-table.md). On any disk that fails to take a checkpoint, the old one goes once an erasure that it lacks is due. The steps since a checkpoint go with it.

**Test.** `SmallDiskStoriesTest`, and `small-disk-never-gets-a-checkpoint-again.py`.

**Cost.** On such a disk a small table's checkpoint fails twice, about 10 s apart, before the old one goes. `check` names the disk meanwhile.
