# A command was refused when the origins' time stepped past its ticket

**Found by:** An independent reading of the tickets. Nobody has seen it on a cluster.

**How it showed:** In a test that ends a ticket just after its opening, as such a step would, `rollback` exited with "this command ran out of time". A publish takes no ticket.

**Cause:** A ticket lapses by the ledger's time, which steps forward once a new leader has heard the others' clocks.

**Fix:** A command that is called late tries to renew. If that fails too, before the ticket's time by its own clock, it takes another, up to three in all. One that a later command has
overtaken can renew, and so still stops. A second commit of a rollback is no longer called late, or the command would roll back twice.

**Tried and dropped**, on paper: leaving steps out of a ticket's age. The step after an outage is what makes a ticket lapse while no origin answers.

**Test:** `LateCommandsTest.aCommandWhoseTicketLapsesEarly…` and `RolloutTest.aRollbackThatWasCommitted…` failed without the fix.

**Cost:** Such a rollback builds its table again.
