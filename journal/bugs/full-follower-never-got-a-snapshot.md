# A follower with a full disk never learned that it could drop its log

- **Found by** an independent test of failing disks.
- **How it showed:** Until it was restarted, it kept 126 MB of log that its peers had dropped, and stayed unready.
- **Cause:** It could take no Raft snapshot, so it reached the bound on its backlog and ignored every append. The leader sends a snapshot only after a rejection. Fitting the bound to the heap made this come sooner.
- **Fix:** Such a follower rejects an append that does not follow its log, at most once a second.
- **Test:** `ReplicationScriptsTest`.
- **Cost:** Until the leader has dropped the entries that the follower lacks, the follower still waits, and is sent up to 8 MiB of them again each second.
