# A reader lost its table after `chdir`

- **Found by** an independent test of leads from reading the code.
- **How it showed:** Views were not ready once the agent had made a new file.
- **Cause:** The C reader kept a relative path.
- **Fix:** It makes the path absolute when it attaches.
- **Test:** `OtherLanguagesTest.aReaderSurvivesForksAndAChangeOfDirectory`.
