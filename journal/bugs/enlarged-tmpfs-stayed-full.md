# Enlarging a full tmpfs did not help a running agent

- **Found by** an independent test of agents and attached readers.
- **How it showed:** After `mount -o remount,size=` it stayed stuck.
- **Cause:** The size of the tmpfs became the file's largest size when the file was made.
- **Fix:** A new file can grow to 8 GiB on any tmpfs, if the cap allows. A table that reaches its file's limit on a tmpfs that has grown moves to a new file. No file takes more than its part of the process's addresses, so 128 tables fit under any cap.
- **Test:** `SharedRoomTest.theTmpfsIsATablesCapAndTheCapFollowsItsSize` and `theMostTablesFindAddressesUnderAnyCap`. The script `attached/enlarged-tmpfs-stays-full` remounts a real tmpfs.
