# A load and a follower both saved a file with no increments

- **Found by** an independent test of the connectors.
- **How it showed:** A file of `put` lines was loaded under a name and then followed. An erased user came back.
- **Cause:** The guards applied only to input with increments.
- **Fix:** Every named load of a regular file records itself and looks for a follower.
- **Test:** `WriteAndFollowTest.aFileWithNoIncrementsIsNotSavedByBothEither`.
- **Cost:** A few more round trips for such a load.
