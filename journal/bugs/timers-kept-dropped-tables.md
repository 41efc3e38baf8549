# Timers kept dropped tables on the heap

- **Found by** an independent stress test.
- **How it showed:** An origin died after 26 rounds of creating, filling and dropping a table.
- **Cause:** An hourly timer on the node's loop held the whole table.
- **Fix:** The table's scope holds the tasks of its long timers, and lets go of them as it closes.
- **Test:** `SharedHeapTest.noTimerKeepsADroppedTableOnTheHeap`.
