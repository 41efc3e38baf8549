# A rollback on a standby silently undoes a revert

**Found by** an independent test of restores and rollbacks. Its script is `rollback-on-a-standby-silently-undoes-a-revert`.

**How it showed.** After a takeover, a rollback past a copied revert and build exits with 0, and the reverted value is back. The primary refuses the same command.

**Cause.** `UndoneReverts` knows only this cluster's reverts. Copies have `formerReverts`, but only builds look at them.

**Fix.** Open. Comparing the copies' writers would miss a second revert of one writer, so a copy must also name its reverts.
