# An agent's files took over twice its memory cap

- **Found by** an independent test of agents and attached readers.
- **How it showed:** Three tables grew and shrank in turn, and took 428 MB under a cap of 200 MB.
- **Cause:** A share counted the slabs in use, and a file never shrinks.
- **Fix:** A share counts the whole file. If another table lacks room, one that uses under a third of its file is copied to a new one (`FileMove`).
- **Test:** `SharedRoomTest.aFileCountsAgainstTheCapAndOneThatIsMostlyEmptyIsGivenUpForASmaller`.
- **Cost:** The cap must hold every table's file, which a refresh can make twice the table's size. A table stands still while it is copied.
- **Not done:** Punching holes would give the room back at once, but a reader with an expired view can touch a hole, and would be killed by that on a full tmpfs. Reloading into a new file would replay the table's peak.
- **Still open:** The copy comes on top of the cap while it is made, and an idle reader keeps the old file's memory until its next view.
