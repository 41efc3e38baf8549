# A freeze ended the follower of a pipe, and its lines were lost

**Found by:** An independent test of writers, connectors and builds.

**How it showed:** `write --follow` of a FIFO with no `--name` exited with 1 during a freeze. The ten lines that it had taken from the pipe were gone.

**Cause:** It used a plain `Writer`, and every other follower a sender that waits out restrictions.

**Fix:** It uses that sender too, for a FIFO and for standard input.

**Test:** `FrozenPipeTest`.
