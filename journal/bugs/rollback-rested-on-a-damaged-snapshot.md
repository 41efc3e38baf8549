# A lone origin's rollback rested on a damaged snapshot

**Found by** an independent test of damaged files.

**How it showed.** A bit flipped in a retired version's snapshot. A rollback to it went live, and the origin's next start could not load it.

**Cause.** No scrub reads a retired version, and a rollback read it back only if it was not in memory.

**Fix.** A lone origin always reads it back. If it is damaged, the rollback writes a snapshot from memory. With several origins the others' copies mend it.

**Test.** `StoredChainsTest.aRollbackOnALoneOriginDoesNotRestOnADamagedSnapshot`.

**Cost.** A lone origin's rollback reads the stored version once before it commits.
