# An agent could not start with more tables, and lost its readers with fewer

- **Found by** an independent test of agents.
- **How it showed:** On a large host, an agent that went from 14 tables to 17 exited at every start. One that went from 20 to 19 replaced every file, and a Java reader lacked most tables for minutes.
- **Cause:** Each file's addresses were the process's, divided by that day's number of tables. Old files kept their larger part, and any smaller part was refused. A reader mapped a new file before it let go of the old.
- **Fix:** A file is taken over if it has from two thirds of today's part to as much as leaves room for all. A Java reader that lacks addresses lets go first.
- **Test:** `FileAddressesTest`.
- **Cost:** Such a reader's open views expire at that move.
