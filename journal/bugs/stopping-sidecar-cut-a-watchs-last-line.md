# A sidecar that stopped could cut a watch's last line

**Found by** `WatchingTest.aSidecarThatStopsEndsItsWatchesWithAnErrorLine`, which failed once on a busy machine.

**Cause,** by reading. A watch gave back its place once its last line was queued for the network's thread. That thread could close the connection first.

**Fix.** The watch waits until the line has left. The test is unchanged.
