# A subscriber at its cap refused reads when it need not have

**Found by.** The manual's own caveats, an independent test of subscribers, and reading.

**How it showed.** In the simulator, a host that was stuck at its cap dropped its rows for a table that shared nearly all of them. With a forgotten scan open, a host that had dropped its rows never got ready again.

**Cause.** It went by the manifest's size, which knows nothing of shared rows. And a stage never ends a scan, which held all the dropped rows.

**Fix.** Rows are dropped only after a snapshot of that version has really failed to fit beside them. Scans of the dropped rows are then ended. A snapshot's index now asks for its room too.

**Still open.** Reads are refused if the two tables do not fit together, under the 95% of the cap that a stage may use. Each read is answered from memory and from one whole version,
so just before a switch with no gap, memory holds every row of both. The other ways are to pass the cap, to mix versions, or never to become current.
A host that is stuck has also tried the log, every 250 ms, and it leads through a state that does not fit. Serving from the disk during the load would avoid the gap, but is a second store.

**Test.** `AdmissionStoriesTest.aHostAtItsCapKeepsAnswering…` and `.aForgottenScan…` failed, and pass. `.aHostAtItsCapAnswersReads…` shows the rest, and is expected to fail.

**Cost.** A host that must drop its rows does so about 10 s later.
