# A forked Python reader hung

- **Found by** an independent test of reports about similar systems.
- **How it showed:** 64 of 100 workers hung at their first view.
- **Cause:** The child inherited a lock that another thread held.
- **Fix:** The locks of C and Python belong to the process, and are taken around a fork. A crash of the first test was guessed to be a double free in a child, and was a missing header.
- **Test:** `OtherLanguagesTest.aReaderSurvivesForksAndAChangeOfDirectory`.
- **Cost:** Tables share the lock that a new view takes once.
