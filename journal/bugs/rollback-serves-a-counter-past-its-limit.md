# A rollback serves a counter past 64 bits

**Found by** an independent test of restores and rollbacks. Its script is `rollback-serves-a-counter-past-its-limit`.

**How it showed.** A rollback without `--allow-misfits` exits with 0, and the next increment gets 400.

**Cause.** `MisfitRows` looks only for summed text and for rows that are too full.

**Fix.** Open, and not attempted.
